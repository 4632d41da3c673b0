package io.tidemark.bench.backlog;

import java.util.Locale;

/** What an engine spent on a backlog. */
public record Effort(long events, double seconds, double cpuSeconds) {
  public double eventsPerCpuSecond() {
    return events / cpuSeconds;
  }

  public String describe() {
    return String.format(
        Locale.ROOT,
        "%,10.0f events per CPU second (%,d events, %.1f CPU s, %.1f s)",
        eventsPerCpuSecond(),
        events,
        cpuSeconds,
        seconds);
  }
}
