package io.tidemark.gateway.wire;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;

/** What this process's gateway counts for Prometheus. */
public final class GatewayMetrics {
  static final Gauge SESSIONS =
      Gauge.builder()
          .name("tidemark_sessions")
          .help("Open SQL sessions.")
          .withoutExemplars()
          .register();

  static final Counter ERRORS =
      Counter.builder()
          .name("tidemark_errors_total")
          .help("Errors sent to clients.")
          .labelNames("sqlstate")
          .withoutExemplars()
          .register();

  static final Histogram REQUESTS =
      Histogram.builder()
          .name("tidemark_request_seconds")
          .help("Time from reading a request until the session is ready for the next.")
          .classicOnly()
          .classicUpperBounds(0.001, 0.002, 0.005, 0.01, 0.05, 0.25, 1, 10)
          .withoutExemplars()
          .register();

  private GatewayMetrics() {}

  /** Forgets what earlier gateways of this process have counted. */
  public static void reset() {
    SESSIONS.clear();
    ERRORS.clear();
    REQUESTS.clear();
  }
}
