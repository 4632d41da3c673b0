package io.tidemark.checker.workload;

import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import io.tidemark.checker.schema.TradeView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The size of the load. */
public final class Load {
  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Events a second; upserts add an eighth. Default: ${DEFAULT-VALUE}.")
  int eventsPerSecond = 20_000;

  @Option(
      names = "--keys",
      paramLabel = "N",
      description = "Keys in the largest view. Default: ${DEFAULT-VALUE}.")
  int keys = 20_000;

  @Option(
      names = "--writers",
      paramLabel = "N",
      description = "Sessions that write tables, on each gateway. Default: ${DEFAULT-VALUE}.")
  int writersPerGateway = 2;

  @Option(names = "--lulls", description = "Stops all load for 10 s in every 25 s.")
  boolean lulls;

  @Option(
      names = "--changes",
      description = "Adds large writes, transactions with DDL, new columns and revoked rights.")
  boolean changes;

  @Option(names = "--sinks", description = "Adds sinks from views, a replaced view and a table.")
  boolean sinks;

  @Option(
      names = "--behind",
      description = "Adds a view that falls behind, and a critical one with the same input.")
  boolean behind;

  @Option(names = "--windows", description = "Adds late events, and a view whose rows close.")
  boolean windows;

  @Option(
      names = "--ordered",
      description =
          "Adds window functions, as-of joins, indexes and leaderboards. Best with a --rate of a few thousand.")
  boolean ordered;

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description =
          "Archives the sources under this empty file:// folder, and deletes from Kafka what is archived.")
  @Nullable String archive;

  /** Returns the queries for what {@link #behind}, {@link #windows} and {@link #ordered} add. */
  List<Query> furtherViews() {
    List<Query> queries = new ArrayList<>();
    if (windows) {
      queries.add(Query.CLOSED);
    }
    if (behind) {
      queries.addAll(List.of(Query.CRITICAL, Query.LAGGING));
    }
    if (ordered) {
      Stream.of(TradeView.values()).map(Query::of).forEach(queries::add);
      queries.addAll(List.of(Query.indexed()));
      queries.addAll(List.of(Query.leaderboards()));
    }
    return queries;
  }

  void validate() {
    if (eventsPerSecond < 100 || writersPerGateway < 1 || keys < Schema.ACCOUNTS) {
      throw new IllegalArgumentException(
          "--rate must be at least 100, --writers at least 1, and --keys at least "
              + Schema.ACCOUNTS);
    }
  }
}
