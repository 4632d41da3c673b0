package io.tidemark.server.http;

import static java.net.HttpURLConnection.HTTP_OK;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidemark.router.Cluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A node's metrics in Prometheus's text format. */
record MetricsPage(HealthProbes probes, @Nullable Cluster cluster) {
  HttpReply scrape() throws IOException {
    // It registers once. A node that nobody scrapes never loads the JVM's management classes.
    JvmMetrics.builder().register();
    MetricSnapshots.Builder all = MetricSnapshots.builder();
    PrometheusRegistry.defaultRegistry.scrape().forEach(all::metricSnapshot);
    all.metricSnapshot(
        ClusterMetrics.gauge(
            "ready",
            "Whether all of this node's roles do their work.",
            probes.obstacles().isEmpty() ? 1 : 0));
    if (cluster != null) {
      ClusterMetrics.of(cluster).forEach(all::metricSnapshot);
    }
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, all.build());
    return new HttpReply(HTTP_OK, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }
}
