package io.tidemark.bench.overload;

import io.tidemark.bench.check.Target;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.EventStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Replaces {@code seller_revenue} once for each kill. The last round restores its definition. */
final class Reprocess implements Trouble {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final Duration BETWEEN_READS = Duration.ofMillis(20);
  private static final List<String> REPLACED = List.of("seller_revenue", "top_sellers");

  /** Which node is killed, and whether halfway through the history or once it has all been read. */
  enum Kill {
    NONE,
    WORKER_BUILD,
    LEADER_BUILD,
    WORKER_SWITCH,
    LEADER_SWITCH;

    boolean hitsLeader() {
      return this == LEADER_BUILD || this == LEADER_SWITCH;
    }

    double progress() {
      return this == WORKER_BUILD || this == LEADER_BUILD ? 0.5 : 1;
    }
  }

  private record Round(Kill kill, long startMillis, long switchMillis, long history, int reads) {}

  private final List<Kill> kills;
  private final Duration period;
  private final List<Round> rounds = new CopyOnWriteArrayList<>();

  Reprocess(List<Kill> kills, Duration period) {
    this.kills = kills;
    this.period = period;
  }

  @Override
  public Duration retention(EventStream stream, Duration usual) {
    return stream == EventStream.ORDERS ? Duration.ofDays(1) : usual;
  }

  @Override
  public void inflict(Stage stage) throws Exception {
    long startMillis = System.currentTimeMillis();
    for (int round = 0; round < kills.size(); round++) {
      Stage.sleepUntil(startMillis + round * period.toMillis());
      rounds.add(replace(stage, kills.get(round), round + 1, (round + 1) % kills.size() + 1));
    }
  }

  /** A round is judged until the next begins, so the return of its killed node counts too. */
  List<Target> judge(Timeline timeline) {
    List<Target> targets = new ArrayList<>();
    targets.add(Target.atLeast("replacements", rounds.size(), kills.size(), "ended in time"));
    for (Round round : rounds) {
      Target fresh =
          timeline.between(round.startMillis, round.startMillis + period.toMillis()).staysFresh();
      String claim =
          String.format(
              Locale.ROOT,
              "kill %s; %,d orders in %.1f s, %,d whole reads, pin unchanged; %s",
              round.kill,
              round.history,
              (round.switchMillis - round.startMillis) / 1e3,
              round.reads,
              fresh.claim());
      targets.add(new Target(claim, fresh.met(), fresh.measured()));
    }
    return targets;
  }

  private static Round replace(Stage stage, Kill kill, int old, int next)
      throws SQLException, InterruptedException, ExecutionException {
    List<Gateway> gateways = stage.job().gateways();
    int victim = stage.nodeThatLeads(kill.hitsLeader());
    Gateway gateway = gateways.get((victim + 1) % gateways.size());
    try (Connection reader = gateway.connect(PATIENCE);
        Connection pinned = gateway.connect(PATIENCE)) {
      String pin = Scripts.value(pinned, "SELECT pin_epoch()");
      Scripts.value(pinned, "SET read_epoch = " + pin);
      List<Fingerprint> before = fingerprints(pinned);
      long history =
          Long.parseLong(
              Scripts.value(
                  reader,
                  "SELECT sum(next_offset) FROM tidemark.source_offsets WHERE source = 'orders'"));

      long startMillis = System.currentTimeMillis();
      Stage.announce("Replacing version %d by %d".formatted(old, next));
      FutureTask<Void> statement =
          start(gateway, admin -> Scripts.value(admin, Versions.definition(next)));
      FutureTask<Void> killing =
          start(
              gateway,
              watcher -> {
                if (kill != Kill.NONE) {
                  awaitProgress(watcher, kill.progress(), statement);
                  stage.killAndRestart(
                      victim, kill.hitsLeader() ? "the leading coordinator" : "a worker");
                }
              });
      int reads = readThroughSwitch(reader, statement, old, next);
      long switchMillis = System.currentTimeMillis();
      Stage.announce("Switched to version " + next);
      killing.get();

      if (Versions.read(pinned) != old || !fingerprints(pinned).equals(before)) {
        throw new IllegalStateException("pinned epoch " + pin + " changed with the switch");
      }
      Scripts.value(reader, "SELECT release_epoch(" + pin + ")");
      return new Round(kill, startMillis, switchMillis, history, reads);
    }
  }

  /** Returns how many reads it made. */
  private static int readThroughSwitch(
      Connection reader, FutureTask<Void> statement, int old, int next)
      throws SQLException, InterruptedException, ExecutionException {
    int seen = old;
    for (int reads = 1; ; reads++) {
      boolean returned = statement.isDone();
      if (returned) {
        statement.get();
      }
      int version = Versions.read(reader);
      if (version != next && (returned || version != seen)) {
        throw new IllegalStateException("version %d was read after %d".formatted(version, next));
      }
      if (returned) {
        return reads;
      }
      seen = version;
      Thread.sleep(BETWEEN_READS);
    }
  }

  private static void awaitProgress(Connection watcher, double share, FutureTask<Void> statement)
      throws SQLException, InterruptedException {
    boolean begun = false;
    while (!statement.isDone()) {
      String progress =
          Scripts.value(
              watcher, "SELECT progress FROM tidemark.builds WHERE name = 'seller_revenue'");
      // A build leaves the list when the switch is decided, two epochs before readers see it.
      if (progress.isEmpty() ? begun : Double.parseDouble(progress) >= share) {
        return;
      }
      begun = !progress.isEmpty();
      Thread.sleep(1);
    }
  }

  private static List<Fingerprint> fingerprints(Connection connection)
      throws SQLException, InterruptedException {
    List<Fingerprint> tables = new ArrayList<>();
    for (String table : REPLACED) {
      tables.add(Fingerprint.of(connection, table));
    }
    return tables;
  }

  private interface Errand {
    void run(Connection connection) throws SQLException, InterruptedException;
  }

  private static FutureTask<Void> start(Gateway gateway, Errand errand) {
    FutureTask<Void> task =
        new FutureTask<>(() -> {
          try (Connection connection = gateway.connect(PATIENCE)) {
            errand.run(connection);
          }
          return null;
        });
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
