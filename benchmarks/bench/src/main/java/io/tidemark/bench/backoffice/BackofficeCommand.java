package io.tidemark.bench.backoffice;

import io.tidemark.bench.backlog.Backlog;
import io.tidemark.bench.backlog.Digest;
import io.tidemark.bench.backlog.Effort;
import io.tidemark.bench.backlog.History;
import io.tidemark.bench.backlog.Pipeline;
import io.tidemark.bench.backlog.Positive;
import io.tidemark.bench.backlog.Rows;
import io.tidemark.bench.backlog.Topic;
import io.tidemark.bench.flink.BackofficeOnFlink;
import io.tidemark.bench.flink.Flink;
import io.tidemark.bench.flink.Tuning;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.bench.marrowgate.TestbedOptions;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The back office's benchmark. */
@Command(
    name = "backoffice",
    description =
        "Runs Marrowgate's back office and main job over a backlog in Kafka, checks all nine"
            + " tables, and prints the events of all five topics per CPU second.",
    footer = "Exits with 1 if a table was wrong.",
    sortOptions = false)
public final class BackofficeCommand implements Callable<Integer> {
  @Option(
      names = "--events",
      converter = Positive.class,
      description = "The main job's; the catalog and payments come on top. Default: 100000000.")
  private long events = 100_000_000;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "Runs each job for this long before it is measured. Default: 10.")
  private int warmupSeconds = 10;

  @Option(names = "--flink", description = "Then runs the same job on Flink SQL.")
  private boolean withFlink;

  @Mixin private Tuning.Options tunings = new Tuning.Options();
  @Mixin private History.Options traffic = new History.Options();
  @Mixin private TestbedOptions where = new TestbedOptions();

  @Override
  public Integer call() throws Exception {
    if (withFlink) {
      Flink.build();
    }
    Duration warmup = Duration.ofSeconds(warmupSeconds);
    try (Testbed testbed = new Testbed(where)) {
      System.out.printf("Seed %d; logs in %s%n", traffic.seed(), testbed.dir());
      testbed.start();
      History history = traffic.endingNow(events);
      Catalog catalog = new Catalog(history, traffic.seed());
      Payments payments = new Payments(history, traffic.seed());
      List<Topic> topics = new ArrayList<>(history.topics());
      topics.addAll(List.of(catalog, payments));
      Backlog backlog = Backlog.write(testbed.brokers(), topics);
      System.out.println("Kafka holds " + backlog.eventsByTopic());
      List<String> script = new ArrayList<>(Scripts.mainJob(testbed.brokers()));
      script.addAll(Scripts.of("examples/marrowgate/backoffice.sql", testbed.brokers()));
      Effort ours;
      try (Pipeline pipeline = new Pipeline(testbed, backlog, script)) {
        ours = pipeline.drain(warmup);
        System.out.println("Tidemark " + ours.describe());
        boolean backOfficeRight = check(pipeline.connection(), history, catalog, payments);
        if (!history.checkTables(testbed.gateways().getFirst()) || !backOfficeRight) {
          return 1;
        }
      }
      if (withFlink) {
        testbed.stopCluster();
        BackofficeOnFlink.compare(new Flink(testbed, warmup), tunings, ours);
      }
      return 0;
    }
  }

  private static boolean check(
      Connection connection, History history, Catalog catalog, Payments payments)
      throws SQLException {
    // Payments go on expiring, so the time and the tables must come from one epoch.
    connection.setAutoCommit(false);
    PaymentTables paid = new PaymentTables(history, payments, epochTime(connection));
    CatalogTables listed = new CatalogTables(history, catalog);
    List<Boolean> outcomes =
        List.of(
            compare(connection, "shelf", listed.shelf()),
            compare(connection, "best_sellers", listed.bestSellers()),
            compare(connection, "card_velocity", paid.cardVelocity()),
            compare(connection, "unpaid_by_seller", paid.unpaidBySeller()));
    return !outcomes.contains(false);
  }

  private static boolean compare(Connection connection, String table, Rows expected)
      throws SQLException {
    Digest actual = Digest.of(Rows.of(connection, "SELECT * FROM " + table));
    Optional<String> difference = actual.differenceFrom(Digest.of(expected));
    String right = String.format(Locale.ROOT, "%,d rows right", actual.count());
    System.out.println(table + ": " + difference.map(how -> "WRONG: " + how).orElse(right));
    return difference.isEmpty();
  }

  private static Instant epochTime(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet now = statement.executeQuery("SELECT now()")) {
      now.next();
      return now.getObject(1, OffsetDateTime.class).toInstant();
    }
  }
}
