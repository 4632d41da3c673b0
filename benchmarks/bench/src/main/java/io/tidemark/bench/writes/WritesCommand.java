package io.tidemark.bench.writes;

import io.tidemark.bench.backlog.Positive;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.bench.marrowgate.TestbedOptions;
import io.tidemark.bench.wire.Gateway;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench writes}. */
@Command(
    name = "writes",
    description =
        "Times COPY, INSERT and UPDATE on a table with a materialized view, and checks both.",
    footer = "Exits with 1 if a total was wrong.",
    sortOptions = false)
public final class WritesCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  @Option(
      names = "--rows",
      converter = Positive.class,
      description = "Of each large write. Default: 2000000.")
  private long rows = 2_000_000;

  @Option(
      names = "--clients",
      split = ",",
      converter = Positive.class,
      description = "That insert single rows. Default: 1,64.")
  private List<Long> clients = List.of(1L, 64L);

  @Option(
      names = "--seconds",
      converter = Positive.class,
      description = "For each number of clients. Default: 5.")
  private long seconds = 5;

  @Mixin private TestbedOptions where = new TestbedOptions();

  /** The ids count up from 1, and each row's units start as its id. */
  private final AtomicLong lastId = new AtomicLong();

  private interface Write {
    /** Returns the number of rows written. */
    long run() throws SQLException, IOException, InterruptedException, ExecutionException;
  }

  @Override
  public Integer call() throws Exception {
    try (Testbed testbed = new Testbed(where.withoutKafka())) {
      testbed.start();
      try (Connection sql = testbed.gateways().getFirst().connect(PATIENCE);
          Statement statement = sql.createStatement()) {
        statement.execute(
            "CREATE TABLE lines (id bigint PRIMARY KEY, shop int, units bigint, note text)");
        statement.execute(
            "CREATE MATERIALIZED VIEW shops AS SELECT shop, count(*), sum(units) FROM lines GROUP BY shop");
        for (String name : List.of("COPY, cold", "COPY")) {
          StringReader text = new StringReader(nextLines());
          time(
              name,
              testbed,
              () ->
                  sql.unwrap(PGConnection.class)
                      .getCopyAPI()
                      .copyIn("COPY lines FROM STDIN", text));
        }
        String insert =
            "INSERT INTO lines SELECT id + %d, shop, id + %1$d, note FROM lines WHERE id <= %d"
                .formatted(lastId.getAndAdd(rows), rows);
        time("INSERT ... SELECT", testbed, () -> statement.executeLargeUpdate(insert));
        String update = "UPDATE lines SET units = units + 1 WHERE id <= " + rows;
        time("UPDATE", testbed, () -> statement.executeLargeUpdate(update));
        for (long count : clients) {
          time("INSERT by " + count, testbed, () -> insertSingly(testbed.gateways(), count));
        }
        return isRight(sql) ? 0 : 1;
      }
    }
  }

  private String nextLines() {
    return LongStream.rangeClosed(lastId.get() + 1, lastId.addAndGet(rows))
        .mapToObj(id -> id + "\t" + id % 1000 + "\t" + id + "\tline " + id + "\n")
        .collect(Collectors.joining());
  }

  private long insertSingly(List<Gateway> gateways, long count)
      throws InterruptedException, ExecutionException {
    long before = lastId.get();
    long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    List<Callable<Boolean>> writers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Gateway gateway = gateways.get(i % gateways.size());
      writers.add(() -> {
        try (Connection sql = gateway.connect(PATIENCE);
            PreparedStatement insert =
                sql.prepareStatement("INSERT INTO lines VALUES (?, 7, ?, 'single')")) {
          while (System.nanoTime() < endNanos) {
            long id = lastId.incrementAndGet();
            insert.setLong(1, id);
            insert.setLong(2, id);
            insert.executeUpdate();
          }
        }
        return true;
      });
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> writer : threads.invokeAll(writers)) {
        var _ = writer.get();
      }
    }
    return lastId.get() - before;
  }

  private static void time(String name, Testbed testbed, Write write)
      throws SQLException, IOException, InterruptedException, ExecutionException {
    double cpuBefore = testbed.engineUsage().cpuSeconds();
    long startNanos = System.nanoTime();
    long written = write.run();
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%-18s %,10.0f rows a second (%,d rows, %.1f CPU s, %.1f s)%n",
        name,
        written / elapsedSeconds,
        written,
        testbed.engineUsage().cpuSeconds() - cpuBefore,
        elapsedSeconds);
  }

  /** A write of its own takes the session past those of the other gateways. */
  private boolean isRight(Connection sql) throws SQLException {
    long all = lastId.get();
    String expected = all + " " + (all * (all + 1) / 2 + rows);
    try (Statement statement = sql.createStatement()) {
      statement.execute("UPDATE lines SET note = 'last' WHERE id = 1");
    }
    List<String> totals =
        List.of(
            Scripts.value(sql, "SELECT count(*) || ' ' || sum(units) FROM lines"),
            Scripts.value(sql, "SELECT sum(count) || ' ' || sum(sum) FROM shops"));
    boolean isRight = totals.stream().allMatch(expected::equals);
    System.out.println(isRight ? "all answers right" : "WRONG: " + totals + ", not " + expected);
    return isRight;
  }
}
