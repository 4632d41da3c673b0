package io.tidemark.bench.overload;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.check.Target;
import io.tidemark.bench.load.Mix;
import io.tidemark.bench.load.QueryLoad;
import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.bench.watch.Auditor;
import io.tidemark.bench.wire.Gateway;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Ten times the queries for a while, from as many connections again, with twenty full scans. */
public final class Spike implements Trouble {
  static final Duration LENGTH = Duration.ofMinutes(1);

  private static final int FACTOR = 10;
  private static final int SCANS = 20;
  private static final Duration SCAN_PATIENCE = Duration.ofMinutes(5);
  private static final long P99_MILLIS = 50;

  private final Queue<Auditor.Audit> audits = new ConcurrentLinkedQueue<>();
  private final Queue<String> scanFailures = new ConcurrentLinkedQueue<>();
  private final int scans;
  private final Duration length;
  private @Nullable QueryLoad load;
  private long normalRate;

  /** A run that sends queries beside another leaves the scans to that one. */
  public Spike(boolean beside, Duration length) {
    this.length = length;
    scans = beside ? 0 : SCANS;
  }

  @Override
  public void prepare(Stage stage) {
    connect(stage.job(), stage.queries());
  }

  /** Starts to open the further connections. */
  public void connect(Scenario.Job job, QueryLoad.Listener listener) {
    normalRate = job.queriesPerSecond();
    load =
        new QueryLoad(
            Mix.main(job.marketplace(), (FACTOR - 1) * normalRate),
            job.gateways(),
            job.clients(),
            new SecureRandom().nextLong(),
            listener);
  }

  @Override
  public void inflict(Stage stage) throws InterruptedException {
    send(stage.job().gateways());
  }

  /** Sends the queries. The scans begin in the first third of the time. */
  public void send(List<Gateway> gateways) throws InterruptedException {
    Duration betweenScans = length.dividedBy(3 * SCANS);
    try (QueryLoad queries = requireNonNull(load)) {
      queries.start(Duration.ZERO, length);
      for (int i = 0; i < scans; i++) {
        Gateway gateway = gateways.get(i % gateways.size());
        Thread.ofPlatform().daemon().start(() -> scan(gateway));
        Thread.sleep(betweenScans);
      }
      Thread.sleep(length.minus(betweenScans.multipliedBy(scans)));
      queries.finish();
    }
  }

  @Override
  public Scenario.Told told() {
    return new Scenario.Told(requireNonNull(load).results().samples(), List.copyOf(audits));
  }

  List<Target> judge(Timeline during) {
    long slowestScan = audits.stream().mapToLong(audit -> audit.took().toSeconds()).max().orElse(0);
    long refusedScans = scanFailures.stream().filter(Monitor::isRefusal).count();
    return List.of(
        during.staysFresh(),
        Target.atMost(
                "p99 of a try's rows or refusal", during.p99Millis(Point::tries), P99_MILLIS, "ms")
            .noting(waitingInClients(during)),
        Target.atLeast(
            "answered", during.mean(p -> p.answered().getTotalCount()), normalRate, "a second"),
        Target.atMost("errors other than 53000", during.mean(Point::failed), 0, "a second"),
        new Target(
            "scans are answered or refused",
            audits.size() + refusedScans == scans,
            "%d answered, the slowest in %d s; failures: %s"
                .formatted(audits.size(), slowestScan, scanFailures)));
  }

  /** A try's time leaves out the waits for a free connection and before a retry. */
  private String waitingInClients(Timeline during) {
    return String.format(
        Locale.ROOT,
        "from when they were due, answers had a p99 of %,.0f ms; each second had %,d queries due, %,.0f tries and %,.0f refusals",
        during.p99Millis(Point::answered),
        FACTOR * normalRate,
        during.mean(p -> p.tries().getTotalCount()),
        during.mean(Point::refused));
  }

  private void scan(Gateway gateway) {
    try (Connection connection = gateway.connect(SCAN_PATIENCE)) {
      audits.add(Auditor.audit(connection));
    } catch (SQLException e) {
      scanFailures.add(String.valueOf(e.getSQLState()));
    }
  }
}
