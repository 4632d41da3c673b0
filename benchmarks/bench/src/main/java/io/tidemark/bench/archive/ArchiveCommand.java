package io.tidemark.bench.archive;

import io.tidemark.bench.backlog.Backlog;
import io.tidemark.bench.backlog.Effort;
import io.tidemark.bench.backlog.History;
import io.tidemark.bench.backlog.Positive;
import io.tidemark.bench.backlog.Topic;
import io.tidemark.bench.backup.Archives;
import io.tidemark.bench.load.Folders;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.bench.marrowgate.TestbedOptions;
import io.tidemark.plan.catalog.Sink;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The benchmark of backfills from an archive and from files. */
@Command(
    name = "archive",
    description =
        "Archives a backlog of orders, and backfills a view from that, from Kafka and from Parquet files in turns.",
    footer = "Exits with 1 if the views differ, or lack an event.",
    sortOptions = false)
public final class ArchiveCommand implements Callable<Integer> {
  private static final String KEPT = "orders";
  private static final String GONE = "old_orders";
  private static final String FILED = "filed_orders";

  /** No view has read it yet, so its rows have to be checked in all columns. */
  private static final String UNREAD = "unread_orders";

  @Option(
      names = "--events",
      converter = Positive.class,
      description = "The main job's, of which the orders are taken. Default: 200000000.")
  private long events = 200_000_000;

  @Option(names = "--rounds", description = "Backfills from each. The first warms up. Default: 4.")
  private int rounds = 4;

  @Mixin private History.Options traffic = new History.Options();
  @Mixin private TestbedOptions where = new TestbedOptions();

  private record Renamed(String name, Topic topic) implements Topic {
    @Override
    public int partitions() {
      return topic.partitions();
    }

    @Override
    public void generate(int partition, Sink sink) {
      topic.generate(partition, sink);
    }
  }

  @Override
  public Integer call() throws Exception {

    try (Testbed testbed = new Testbed(where.withArchives())) {
      System.out.printf("Seed %d; logs in %s%n", traffic.seed(), testbed.dir());
      testbed.start();
      testbed.startBackupStore();
      Topic orders =
          traffic.endingNow(events).topics().stream()
              .filter(each -> each.name().equals(KEPT))
              .findAny()
              .orElseThrow();
      long count =
          Backlog.write(testbed.brokers(), List.of(orders, new Renamed(GONE, orders))).events() / 2;
      OrderFiles.write(orders, testbed.dir().resolve(FILED));
      try (Connection sql = testbed.gateways().getFirst().connect(Duration.ofHours(1))) {
        for (String source : List.of(KEPT, GONE, FILED)) {
          create(sql, source, testbed);
          var _ =
              Scripts.value(
                  sql,
                  "CREATE MATERIALIZED VIEW live_%s AS SELECT count(*) FROM %1$s"
                      .formatted(source));
        }
        System.out.printf(
            "Archiving: %s%n",
            time(testbed, count, () -> archive(sql, testbed.archives().orElseThrow(), count))
                .describe());
        System.out.println(Archives.describe(sql, testbed.brokers()));
        expire(testbed.brokers(), orders.partitions());
        Set<String> results = backfill(testbed, sql, count);
        Folders.delete(testbed.dir().resolve(FILED), _ -> true);
        boolean isRight =
            results.size() == 1 && results.stream().allMatch(each -> each.startsWith(count + " "));
        System.out.println(
            isRight ? "All views were equal, and had every event" : "WRONG: " + results);
        return isRight ? 0 : 1;
      }
    }
  }

  private static void create(Connection sql, String source, Testbed testbed) throws SQLException {
    String ofTopic = Scripts.sources(testbed.brokers()).getFirst().replace(KEPT, source);
    var _ =
        Scripts.value(
            sql,
            source.equals(KEPT) || source.equals(GONE)
                ? ofTopic
                : "%s WITH (connector = 'files', url = 'file://%s')"
                    .formatted(
                        ofTopic.substring(0, ofTopic.lastIndexOf("WITH")),
                        testbed.dir().resolve(FILED).toAbsolutePath()));
  }

  /** Prints each round's figures, and returns the views' distinct contents. */
  private Set<String> backfill(Testbed testbed, Connection sql, long count) throws Exception {
    System.out.println(
        "Seconds, CPU seconds and a live table's worst age, from Kafka | the archive | files | files that are new");
    Set<String> results = new HashSet<>();
    try (LiveTable live = new LiveTable(testbed.gateways().getFirst())) {
      for (int round = 0; round < rounds; round++) {
        create(sql, UNREAD, testbed);
        List<String> figures = new ArrayList<>();
        for (String source : List.of(KEPT, GONE, FILED, UNREAD)) {
          String view =
              "CREATE MATERIALIZED VIEW again AS SELECT country, count(*) AS n, sum(quantity * unit_price) AS total FROM %s GROUP BY 1"
                  .formatted(source);
          var _ = live.takeWorstSeconds();
          Effort effort = time(testbed, count, () -> Scripts.value(sql, view));
          figures.add(
              String.format(
                  Locale.ROOT,
                  "%.2f %.1f %.1f",
                  effort.seconds(),
                  effort.cpuSeconds(),
                  live.takeWorstSeconds()));
          results.add(
              Scripts.value(
                  sql,
                  "SELECT sum(n) || ' ' || string_agg(country || total, ' ' ORDER BY country) FROM again"));
          var _ = Scripts.value(sql, "DROP MATERIALIZED VIEW again");
        }
        System.out.println(String.join(" | ", figures));
        var _ = Scripts.value(sql, "DROP SOURCE " + UNREAD);
      }
    }
    return results;
  }

  private static String archive(Connection sql, Archives archives, long count)
      throws SQLException, InterruptedException {
    var _ = Scripts.value(sql, archives.begin(GONE));
    while (!("" + count)
        .equals(Scripts.value(sql, "SELECT sum(next_offset) FROM tidemark.archive_offsets"))) {
      String error =
          Scripts.value(
              sql, "SELECT error FROM tidemark.archives WHERE state IN ('stopped', 'unreachable')");
      if (!error.isEmpty()) {
        throw new IllegalStateException(error);
      }
      Thread.sleep(100);
    }
    return "";
  }

  private static void expire(String brokers, int partitions)
      throws InterruptedException, ExecutionException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
      admin
          .deleteRecords(
              IntStream.range(0, partitions)
                  .boxed()
                  .collect(
                      Collectors.toMap(
                          p -> new TopicPartition(GONE, p), _ -> RecordsToDelete.beforeOffset(-1))))
          .all()
          .get();
    }
  }

  private static Effort time(Testbed testbed, long count, Callable<?> work) throws Exception {
    double cpuSeconds = testbed.engineUsage().cpuSeconds();
    long startNanos = System.nanoTime();
    var _ = work.call();
    return new Effort(
        count,
        (System.nanoTime() - startNanos) / 1e9,
        testbed.engineUsage().cpuSeconds() - cpuSeconds);
  }
}
