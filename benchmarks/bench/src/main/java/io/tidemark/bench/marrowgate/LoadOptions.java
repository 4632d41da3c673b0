package io.tidemark.bench.marrowgate;

import io.tidemark.bench.load.Clients;
import io.tidemark.bench.load.EventJson;
import io.tidemark.bench.load.Scripts;
import io.tidemark.connectors.marketplace.Marketplace;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Options that say what the main job's benchmark does. */
final class LoadOptions {
  private static final int EVENTS_PER_QUERY = 50;

  @Option(names = "--rate", description = "Events per second, in all. Default: 1000000.")
  long rate = 1_000_000;

  @Option(names = "--queries", description = "Queries per second. Default: a fiftieth of the rate.")
  private @Nullable Long queries;

  @Option(
      names = "--dashboards",
      paramLabel = "RATE",
      description =
          "Adds the dashboards' views, and this many of their queries a second; 8000 at full size.")
  @Nullable Long dashboards;

  @Option(names = "--seconds", description = "How long to measure. Default: 60.")
  int seconds = 60;

  @Option(names = "--warmup", description = "Seconds of load before measuring. Default: 20.")
  int warmupSeconds = 20;

  @Option(names = "--connections", description = "8000 at full size. Default: 512.")
  int connections = 512;

  @Option(
      names = "--retry",
      paramLabel = "MILLIS",
      description = "The pause before a refused query is sent again; 0 for at once. Default: 50.")
  int retryMillis = 50;

  @Option(names = "--no-retry", description = "Gives a refused query up, and counts it as a miss.")
  boolean noRetry;

  @Option(
      names = "--pgjdbc",
      description = "Sends the queries through PostgreSQL's JDBC driver, which takes more CPU.")
  boolean pgjdbc;

  @Option(names = "--seed", description = "Default: a new one.")
  long seed = new SecureRandom().nextLong(Long.MAX_VALUE);

  @Option(
      names = "--pin",
      paramLabel = "SECONDS",
      description = "Holds an epoch for this long up to the end, and then checks its tables.")
  int pinSeconds;

  @Option(
      names = "--samples",
      description = "Epochs of the last 20 seconds at which to check all tables. Default: 1.")
  int samples = 1;

  @Option(
      names = "--backlog",
      paramLabel = "EVENTS",
      description = "Puts at least this many events into Kafka before the views are created.")
  long backlog;

  @Option(
      names = "--retention",
      paramLabel = "SECONDS",
      description = "How long Kafka keeps events, beyond the backlog's age. Default: 120.")
  int retentionSeconds = 120;

  @Option(
      names = "--keys",
      description = "Items and buyers; sellers are a fortieth of them. Default: 20000000.")
  int keys = Marketplace.Population.FULL.items();

  @Option(
      names = "--generator",
      description = "Takes the events from the built-in generator instead of Kafka.")
  boolean generator;

  @Option(
      names = "--hot-partition",
      description = "Writes half of each topic's events to its first partition.")
  boolean hotPartition;

  @Option(
      names = "--untidy",
      description = "Varies the JSON's field order, spaces, quotes, case and unknown fields.")
  boolean untidy;

  @Option(names = "--nested", description = "Nests the events' fields, which views read as jsonb.")
  boolean nested;

  @Option(
      names = "--start",
      paramLabel = "INSTANT",
      description =
          "When the first event and query are due, such as 2027-01-05T12:00:00Z. Default: at once.")
  @Nullable Instant start;

  @Option(
      names = "--beside",
      description =
          "Only sends and checks queries, beside a run with the same --seed, --start, --rate and"
              + " --keys. Several machines can so share the queries.")
  boolean beside;

  @Option(
      names = "--transfers",
      description = "Adds a client that runs transactions on two tables. --backup does so too.")
  boolean transfers;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description =
          "How long each step after the load may take, such as catching up or a check. Default: 3600.")
  int patienceSeconds = 3600;

  /** Whether the cluster is lost while the events flow. */
  boolean drill;

  long queriesPerSecond() {
    return queries != null ? queries : rate / EVENTS_PER_QUERY;
  }

  long dashboardsPerSecond() {
    return dashboards == null ? 0 : dashboards;
  }

  List<String> views() {
    List<String> views = Scripts.views(dashboards != null);
    return nested ? views.stream().map(Scripts::overNestedSources).toList() : views;
  }

  List<String> sources(String brokers) {
    return nested ? Scripts.nestedSources(brokers) : Scripts.sources(brokers);
  }

  EventJson.Style style() {
    if (nested) {
      return EventJson.Style.NESTED;
    }
    return untidy ? EventJson.Style.UNTIDY : EventJson.Style.FLAT;
  }

  Clients clients() {
    return new Clients(connections, noRetry ? null : Duration.ofMillis(retryMillis), pgjdbc);
  }

  Marketplace.Population population() {
    return new Marketplace.Population(keys, Math.ceilDiv(keys, 40), keys);
  }

  /** Returns the seconds, counted from the start of the warm-up, at which to hold an epoch. */
  List<Integer> holdSeconds() {
    int end = warmupSeconds + seconds;
    List<Integer> at = new ArrayList<>();
    if (beside || drill) {
      return at;
    }
    if (pinSeconds > 0) {
      at.add(Math.max(0, end - pinSeconds));
    }
    for (int sample = 1; sample <= samples; sample++) {
      at.add(end - Math.min(seconds, 20) * sample / (samples + 1));
    }
    return at;
  }
}
