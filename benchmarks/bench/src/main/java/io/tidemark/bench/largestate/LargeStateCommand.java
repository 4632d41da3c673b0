package io.tidemark.bench.largestate;

import io.tidemark.bench.backlog.Positive;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.bench.marrowgate.TestbedOptions;
import io.tidemark.bench.watch.StorageWatcher;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The benchmark of state that does not fit in memory. */
@Command(
    name = "large-state",
    description =
        "Fills a view from the built-in generator, updates a quarter of its rows, checks them all,"
            + " and times point reads of random keys.",
    footer = "Exits with 1 if an answer was wrong or a node died.",
    sortOptions = false)
public final class LargeStateCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofHours(1);
  private static final int READ_ROUNDS = 3;

  @Option(names = "--rows", converter = Positive.class, description = "Default: 200000000.")
  private long rows = 200_000_000;

  @Option(
      names = "--seconds",
      converter = Positive.class,
      description = "How long each of three rounds of point reads takes. Default: 10.")
  private long seconds = 10;

  @Option(names = "--connections", converter = Positive.class, description = "Default: 8.")
  private long connections = 8;

  @Option(names = "--seed", description = "Default: a new one.")
  private long seed = new SecureRandom().nextLong(Long.MAX_VALUE);

  @Mixin private TestbedOptions where = new TestbedOptions();

  @Override
  public Integer call() throws Exception {
    Baskets baskets = new Baskets(seed, rows);
    try (Testbed testbed = new Testbed(where.withoutKafka())) {
      System.out.printf("Seed %d; logs in %s%n", seed, testbed.dir());
      testbed.start();
      boolean right;
      try (Connection connection = testbed.gateways().getFirst().connect(PATIENCE);
          Statement statement = connection.createStatement();
          StorageWatcher storage = new StorageWatcher(testbed.gateways())) {
        for (String sql : baskets.script()) {
          statement.execute(sql);
        }
        Filling filling = new Filling(testbed, statement, storage);
        print("inserts", "%s", filling.await(baskets.rows()));
        print("updates", "%s", filling.await(baskets.events()));
        right = check(baskets, statement);
        print(
            "state",
            "%,d MiB of live rows in all copies, in %,d MiB of files",
            storage.latest().liveBytes() >> 20,
            storage.latest().diskBytes() >> 20);
      }
      ColdReads reads = new ColdReads(baskets, testbed.gateways(), Math.toIntExact(connections));
      for (int round = 0; round < READ_ROUNDS; round++) {
        print("point reads", "%s", reads.run(Duration.ofSeconds(seconds)));
      }
      testbed
          .peakNodeBytes()
          .ifPresent(peak -> print("largest node", "%,d MiB resident at most", peak >> 20));
      int dead = Math.max(testbed.deadNodes().size(), nodesNotUp(testbed));
      print("result", "%s; %d nodes died", right ? "all rows right" : "WRONG", dead);
      return right && dead == 0 ? 0 : 1;
    }
  }

  /** Asks the cluster, whose processes may be on other machines. */
  private static int nodesNotUp(Testbed testbed) throws SQLException {
    try (Connection connection = testbed.gateways().getFirst().connect(PATIENCE)) {
      return Integer.parseInt(
          Scripts.value(connection, "SELECT count(*) FROM tidemark.nodes WHERE state <> 'up'"));
    }
  }

  private static boolean check(Baskets baskets, Statement statement) throws SQLException {
    long begun = System.nanoTime();
    try (ResultSet answer = statement.executeQuery(Baskets.checksumQuery())) {
      answer.next();
      double took = (double) (System.nanoTime() - begun) / 1e9;
      long count = answer.getLong(1);
      long checksum = answer.getLong(2);
      long expected = baskets.checksum();
      print(
          "scan", "%,d rows in %.1f s; checksum %d, expected %d", count, took, checksum, expected);
      return count == baskets.rows() && checksum == expected;
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void print(String label, String format, Object... values) {
    System.out.printf("%-14s %s%n", label, String.format(Locale.ROOT, format, values));
  }
}
