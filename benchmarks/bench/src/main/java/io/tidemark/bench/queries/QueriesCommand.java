package io.tidemark.bench.queries;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.backlog.Digest;
import io.tidemark.bench.backlog.Positive;
import io.tidemark.bench.backlog.Rows;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.bench.marrowgate.TestbedOptions;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Marketplace.Population;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code bench queries}. */
@Command(
    name = "queries",
    description =
        "Times each shape of query with pgbench, on Marrowgate's views and on PostgreSQL with the"
            + " same rows and CPUs, and compares their answers. It needs --engine-cores.",
    footer = "Exits with 1 if an answer differed.",
    sortOptions = false)
public final class QueriesCommand implements Callable<Integer> {
  private static final int CHECKED_KEYS = 200;

  @Option(
      names = "--keys",
      converter = Positive.class,
      description = "Items and buyers. Default: 2000000.")
  private long keys = 2_000_000;

  @Option(names = "--events", converter = Positive.class, description = "Default: 20000000.")
  private long events = 20_000_000;

  @Option(names = "--shapes", split = ",", description = "Such as price_check,audit. Default: all.")
  private List<String> names = new ArrayList<>();

  @Option(names = "--protocols", split = ",", description = "Default: simple,extended,prepared.")
  private List<String> protocols = List.of("simple", "extended", "prepared");

  @Option(
      names = "--clients",
      split = ",",
      converter = Positive.class,
      description = "For the shapes that read few rows. The others have one. Default: 12,192.")
  private List<Long> clients = List.of(12L, 192L);

  @Option(names = "--seconds", converter = Positive.class, description = "Of each run. Default: 5.")
  private long seconds = 5;

  @Option(
      names = "--repeats",
      converter = Positive.class,
      description = "Runs on each server, in turn. Default: 1.")
  private long repeats = 1;

  @Option(
      names = "--unshared",
      description =
          "Adds a column that differs in each run, so that no result is shared. Large shapes always have it.")
  private boolean unshared;

  @Option(names = "--seed", description = "Default: a new one.")
  private long seed = new SecureRandom().nextLong(Long.MAX_VALUE);

  @Mixin private TestbedOptions where = new TestbedOptions();
  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() throws Exception {
    List<String> known = Shape.all(Instant.EPOCH, 1).stream().map(Shape::name).toList();
    require(known.containsAll(names), "--shapes takes " + String.join(",", known));
    require(keys <= Population.MAX_KEYS, "--keys can be at most " + Population.MAX_KEYS);
    try (Testbed testbed = new Testbed(where.withoutKafka())) {
      System.out.printf("Seed %d; logs in %s%n", seed, testbed.dir());
      testbed.start();
      require(!testbed.engineCpus().isEmpty(), "--engine-cores is missing");
      SameRows.fill(testbed.gateways().getFirst(), seed, population(), events);
      long connections = 100 + clients.stream().mapToLong(count -> count).max().orElse(0);
      String settings = "-c shared_buffers=2GB -c max_connections=" + connections;
      try (PostgresServer postgres = PostgresServer.start(settings)) {
        postgres.confineTo(testbed.engineCpus());
        return compare(testbed, postgres) ? 0 : 1;
      }
    }
  }

  private boolean compare(Testbed testbed, PostgresServer postgres)
      throws SQLException, IOException {
    Pgbench ours = new Pgbench(testbed.gateways(), "tidemark", testbed.engineCpus());
    Pgbench theirs =
        new Pgbench(
            List.of(new Gateway("127.0.0.1", postgres.port())), "postgres", testbed.engineCpus());
    boolean allRight = true;
    try (Connection tidemark = testbed.gateways().getFirst().connect(Duration.ofMinutes(5));
        Connection oracle = postgres.connect()) {
      SameRows.copy(tidemark, oracle);
      System.out.printf(
          "%-34s %25s %25s%n%-34s %12s %12s %12s %12s %6s%n",
          "",
          "queries a second",
          "and a CPU second",
          "shape, protocol, clients",
          "Tidemark",
          "PostgreSQL",
          "Tidemark",
          "PostgreSQL",
          "ratio");
      Instant end =
          Instant.ofEpochSecond(
              Long.parseLong(
                  Scripts.value(
                      oracle,
                      "SELECT extract(epoch FROM max(minute_start))::bigint FROM country_minutes")));
      String units =
          "SELECT coalesce(min(units), 1) FROM (SELECT units FROM seller_revenue ORDER BY 1 DESC LIMIT 1000) AS top";
      for (Shape listed : Shape.all(end, Long.parseLong(Scripts.value(oracle, units)))) {
        Shape shape = unshared && listed.small() ? listed.unshared() : listed;
        if (names.isEmpty() || names.contains(shape.name())) {
          allRight &= agree(shape, tidemark, oracle);
          Path script = testbed.dir().resolve(shape.name() + ".sql");
          time(shape, Files.writeString(script, shape.script(population())), ours, theirs);
        }
      }
    }
    System.out.println(allRight ? "all answers right" : "WRONG ANSWERS");
    return allRight;
  }

  private boolean agree(Shape shape, Connection tidemark, Connection oracle) throws SQLException {
    SplittableRandom random = new SplittableRandom(seed);
    for (int i = 0; i < (shape.small() ? CHECKED_KEYS : 1); i++) {
      String sql = shape.withKeys(population(), random);
      Optional<String> difference =
          Digest.of(Rows.of(tidemark, sql)).differenceFrom(Digest.of(Rows.of(oracle, sql)));
      if (difference.isPresent()) {
        System.out.println("WRONG: " + sql + ": " + difference.get());
        return false;
      }
    }
    return true;
  }

  private void time(Shape shape, Path script, Pgbench ours, Pgbench theirs) throws IOException {
    List<Long> counts = shape.small() ? clients : List.of(1L);
    for (Pgbench server : List.of(ours, theirs)) {
      var _ = server.run(script, protocols.getFirst(), counts.getLast().intValue(), (int) seconds);
    }
    for (String protocol : protocols) {
      for (long count : counts) {
        for (int i = 0; i < repeats; i++) {
          Pgbench.Rate own = ours.run(script, protocol, (int) count, (int) seconds);
          Pgbench.Rate other = theirs.run(script, protocol, (int) count, (int) seconds);
          System.out.printf(
              "%-34s %,12.1f %,12.1f %,12.1f %,12.1f %6.2f%n",
              shape.name() + ", " + protocol + ", " + count,
              own.perSecond(),
              other.perSecond(),
              own.perCoreSecond(),
              other.perCoreSecond(),
              own.perCoreSecond() / other.perCoreSecond());
        }
      }
    }
  }

  private Population population() {
    return new Population((int) keys, (int) Math.ceilDiv(keys, 40), (int) keys);
  }

  private void require(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(requireNonNull(spec).commandLine(), message);
    }
  }
}
