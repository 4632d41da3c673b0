package io.tidemark.bench.postgres;

import io.tidemark.bench.backlog.Positive;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.bench.marrowgate.TestbedOptions;
import io.tidemark.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "postgres",
    description =
        "Copies a PostgreSQL table and then follows backlogs of small and large transactions, in turn"
            + " with PostgreSQL's own subscription and with decoding alone."
            + " Then measures freshness under a steady load.",
    footer = "Exits with 1 if an answer was wrong.",
    sortOptions = false)
public final class PostgresCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofMinutes(30);
  private static final String SETTINGS =
      "-c wal_level=logical -c shared_buffers=2GB -c max_wal_size=4GB -c autovacuum=off"
          + " -c wal_retrieve_retry_interval=10ms";

  private static final String TABLE =
      """
      CREATE TABLE stock (id bigint PRIMARY KEY, seller int, units bigint, price numeric(12, 2),
        sku text, changed timestamptz)\
      """;

  private static final String VIEW =
      "SELECT seller, sum(units * price) AS worth FROM stock GROUP BY seller";
  private static final String DIGEST =
      "SELECT concat_ws(' ', count(*), sum(id * units), sum(price), count(changed), max(sku)) FROM stock";

  /** Each transaction moves units among neighbouring rows, at a place where few are far busier. */
  private static final String TRANSFERS =
      """
      DO $$ DECLARE first bigint; BEGIN FOR i IN 1..%d LOOP
        first := 1 + floor(power(random(), 3) * (%d - %d + 1));
        UPDATE stock SET units = units + (id %% 2 * 2 - 1), changed = now() WHERE id >= first AND id < first + %<d;
        COMMIT; END LOOP; END $$\
      """;

  @Option(
      names = "--rows",
      converter = Positive.class,
      description = "In the table. Default: 5000000.")
  private long rows = 5_000_000;

  @Option(
      names = "--changes",
      converter = Positive.class,
      description = "In each backlog. Default: 2000000.")
  private long changes = 2_000_000;

  @Option(
      names = "--sizes",
      split = ",",
      description = "The rows of a transaction, for each backlog. Default: 100,2,20000,2000000.")
  private List<Long> sizes = List.of(100L, 2L, 20_000L, 2_000_000L);

  @Option(
      names = "--rate",
      converter = Positive.class,
      description = "Rows a second of the steady load. Default: 100000.")
  private long rate = 100_000;

  @Option(names = "--seconds", description = "Of the steady load. Default: 20.")
  private int seconds = 20;

  @Mixin private TestbedOptions where = new TestbedOptions();

  private interface Work {
    void run() throws Exception;
  }

  @Override
  public Integer call() throws Exception {
    try (Testbed testbed = new Testbed(where.withoutKafka())) {
      System.out.println("Logs in " + testbed.dir());
      testbed.start();
      try (PostgresServer publisher = PostgresServer.start(SETTINGS);
          PostgresServer subscriber = PostgresServer.start(SETTINGS);
          Connection upstream = publisher.connect();
          Connection rival = subscriber.connect();
          Connection sql = testbed.gateways().getFirst().connect(PATIENCE)) {
        Contest contest = new Contest(testbed, publisher, upstream, rival, sql);
        contest.copy();
        for (long size : sizes) {
          contest.backlog(Math.min(size, Math.min(rows, changes)));
        }
        contest.freshness();
        boolean isRight = contest.isRight();
        System.out.println(isRight ? "The table and its view are right" : "WRONG rows");
        return isRight ? 0 : 1;
      }
    }
  }

  /** The three servers, of which only one reads from the publisher at a time. */
  private final class Contest {
    final Testbed testbed;
    final PostgresServer publisher;
    final Connection upstream;
    final Connection rival;
    final Connection sql;

    Contest(
        Testbed testbed,
        PostgresServer publisher,
        Connection upstream,
        Connection rival,
        Connection sql) {
      this.testbed = testbed;
      this.publisher = publisher;
      this.upstream = upstream;
      this.rival = rival;
      this.sql = sql;
    }

    void copy() throws Exception {
      run(
          upstream,
          TABLE,
          "CREATE TABLE clock (id int PRIMARY KEY, nanos bigint)",
          "INSERT INTO clock VALUES (1, 0)");
      run(
          upstream,
          """
          INSERT INTO stock SELECT i, random() * 50000, 100, 1 + random() * 500, 'SKU-' || md5(i::text), now()
          FROM generate_series(1, %d) i\
          """
              .formatted(rows),
          "VACUUM ANALYZE",
          "CREATE PUBLICATION p FOR TABLE stock",
          "CREATE PUBLICATION ours FOR TABLE stock, clock",
          "SELECT pg_create_logical_replication_slot('discarded', 'pgoutput')");
      run(rival, TABLE);
      double theirs =
          rateOf(
              rows,
              () -> {
                run(
                    rival,
                    "CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port=%d user=postgres' PUBLICATION p"
                        .formatted(publisher.port()));
                await(
                    rival,
                    "SELECT bool_and(srsubstate IN ('f', 's', 'r')) FROM pg_subscription_rel");
              });
      await(rival, "SELECT bool_and(srsubstate <> 'f') FROM pg_subscription_rel");
      run(
          sql,
          """
          CREATE SOURCE shop WITH (connector = 'postgres', host = '127.0.0.1', port = '%d',
            database = 'postgres', user = 'postgres', publication = 'ours')\
          """
              .formatted(publisher.port()),
          "CREATE TABLE clock FROM SOURCE shop (REFERENCE clock)");
      String create = "CREATE TABLE stock FROM SOURCE shop (REFERENCE stock)";
      System.out.printf(Locale.ROOT, "Snapshot: subscription %,.0f rows/s%n", theirs);
      System.out.println("  cold: " + ours(rows, create));
      run(sql, "DROP TABLE stock");
      System.out.println("  again: " + ours(rows, create));
      run(sql, "CREATE MATERIALIZED VIEW worth AS " + VIEW);
    }

    void backlog(long size) throws Exception {
      run(sql, "ALTER SOURCE shop PAUSE");
      run(rival, "ALTER SUBSCRIPTION s DISABLE");
      await(upstream, "SELECT NOT bool_or(active) FROM pg_replication_slots");
      long count = changes / size * size;
      run(upstream, TRANSFERS.formatted(count / size, rows, size), "CHECKPOINT");
      String end = Scripts.value(upstream, "SELECT pg_current_wal_flush_lsn()");
      double slot = rateOf(count, () -> discardUpTo(end));
      double theirs =
          rateOf(
              count,
              () -> {
                run(rival, "ALTER SUBSCRIPTION s ENABLE");
                await(
                    rival,
                    "SELECT coalesce(bool_or(latest_end_lsn >= '%s'), false) FROM pg_stat_subscription"
                        .formatted(end));
              });
      System.out.printf(
          Locale.ROOT,
          "Transactions of %,d: decoding %,.0f, subscription %,.0f, %s%n",
          size,
          slot,
          theirs,
          ours(
              count,
              "ALTER SOURCE shop RESUME",
              "SELECT wait_for_lsn('shop', '%s')".formatted(end)));
    }

    /** Has the server decode the changes and send none. */
    private void discardUpTo(String end) throws SQLException {
      run(
          upstream,
          "SET work_mem = '2GB'",
          "SELECT count(*) FROM pg_logical_slot_get_binary_changes('discarded', '%s', NULL, 'proto_version', '1', 'publication_names', 'p')"
              .formatted(end));
    }

    /**
     * A read's staleness is the age of the last time that it sees, which is written every 10 ms.
     */
    void freshness() throws Exception {
      run(rival, "DROP SUBSCRIPTION s");
      run(upstream, "SELECT pg_drop_replication_slot('discarded')");
      long startNanos = System.nanoTime();
      long endNanos = startNanos + Duration.ofSeconds(seconds).toNanos();
      FutureTask<Long> load = new FutureTask<>(() -> writeSteadily(startNanos, endNanos));
      Thread.ofPlatform().daemon().start(load);
      Histogram ages = new Histogram(3);
      for (long now = startNanos; now < endNanos; now = System.nanoTime()) {
        run(upstream, "UPDATE clock SET nanos = " + now);
        long seen = Long.parseLong(Scripts.value(sql, "SELECT nanos FROM clock"));
        ages.recordValue((System.nanoTime() - Math.max(seen, startNanos)) / 1_000_000);
        Thread.sleep(10);
      }
      System.out.printf(
          Locale.ROOT,
          "Freshness at %,d rows/s: p50 %d ms, p99 %d ms, worst %d ms%n",
          load.get() / seconds,
          ages.getValueAtPercentile(50),
          ages.getValueAtPercentile(99),
          ages.getMaxValue());
    }

    private long writeSteadily(long startNanos, long endNanos)
        throws SQLException, InterruptedException {
      long written = 0;
      try (Connection writer = publisher.connect()) {
        for (long now = startNanos; now < endNanos; now = System.nanoTime()) {
          if (written < rate * ((now - startNanos) / 1e9)) {
            run(writer, TRANSFERS.formatted(10, rows, 100));
            written += 1000;
          } else {
            Thread.sleep(1);
          }
        }
      }
      return written;
    }

    boolean isRight() throws SQLException {
      run(
          sql,
          "SELECT wait_for_lsn('shop', '%s')"
              .formatted(Scripts.value(upstream, "SELECT pg_current_wal_lsn()")));
      String ofView = "SELECT sum(seller * worth) FROM ";
      return Scripts.value(sql, DIGEST).equals(Scripts.value(upstream, DIGEST))
          && Scripts.value(sql, ofView + "worth")
              .equals(Scripts.value(upstream, ofView + "(" + VIEW + ") v"));
    }

    private String ours(long count, String... statements) throws Exception {
      double before = testbed.engineUsage().cpuSeconds();
      double perSecond = rateOf(count, () -> run(sql, statements));
      return String.format(
          Locale.ROOT,
          "Tidemark %,.0f rows/s at %.1f CPU s per million",
          perSecond,
          (testbed.engineUsage().cpuSeconds() - before) * 1e6 / count);
    }
  }

  private static double rateOf(long count, Work work) throws Exception {
    long startNanos = System.nanoTime();
    work.run();
    return count * 1e9 / (System.nanoTime() - startNanos);
  }

  private static void await(Connection connection, String condition)
      throws SQLException, InterruptedException {
    while (!Scripts.value(connection, condition).equals("t")) {
      Thread.sleep(10);
    }
  }

  private static void run(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String each : statements) {
        statement.execute(each);
      }
    }
  }
}
