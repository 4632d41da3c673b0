package io.tidemark.bench.marrowgate;

import io.tidemark.bench.backup.Transfers;
import io.tidemark.bench.check.Checker;
import io.tidemark.bench.check.HeldEpoch;
import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.load.EventSupply;
import io.tidemark.bench.watch.EpochWatcher;
import io.tidemark.bench.watch.Offsets;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Destroys all nodes and their disks, restores the backup, and checks the new cluster.
 *
 * @param sightings the epochs of the old cluster
 */
record Drill(
    Testbed testbed,
    Marketplace marketplace,
    boolean hasDashboards,
    Transfers transfers,
    List<Sighting> sightings) {
  /** For how long the events go on while the new cluster is behind them. */
  static final Duration LONGEST_CHASE = Duration.ofMinutes(1);

  /**
   * What a drill measured.
   *
   * @param lost from when the restored epoch was first seen until the backup was cut off
   * @param answered from the command until a view and a table were read
   * @param caughtUp from the command until the views were fresh
   * @param underLoad whether the events still flowed then
   */
  record Result(
      long epoch,
      int transfers,
      Duration lost,
      Duration answered,
      Duration caughtUp,
      boolean underLoad) {}

  /** Loses the cluster now, while the events go on. */
  Result underLoad(EventSupply events, Verdict verdict) throws SQLException, InterruptedException {
    return run(System.currentTimeMillis(), events, verdict);
  }

  /**
   * Restores a backup that was paused at that time, of a cluster that has since read all events.
   */
  Result afterLoad(long pausedMillis, Verdict verdict) throws SQLException, InterruptedException {
    return run(pausedMillis, null, verdict);
  }

  private Result run(long cutMillis, @Nullable EventSupply events, Verdict verdict)
      throws SQLException, InterruptedException {
    Schedule schedule = marketplace.schedule();
    testbed.destroyCluster();
    transfers.close();
    long commandMillis = System.currentTimeMillis();
    long epoch = testbed.restoreCluster();
    Gateway gateway = testbed.gateways().getFirst();
    try (HeldEpoch first = HeldEpoch.open(gateway, schedule.partitions());
        EpochWatcher watcher = new EpochWatcher(testbed.gateways(), schedule.partitions())) {
      first.value("SELECT (SELECT count(*) FROM top_sellers), (SELECT count(*) FROM accounts)");
      Duration answered = since(commandMillis);
      System.out.printf(
          "Restored epoch %d, and answered after %d s%n", epoch, answered.toSeconds());
      boolean underLoad = events != null && awaitFresh(watcher);
      Duration fresh = since(commandMillis);
      Offsets end =
          events == null ? sightings.getLast().offsets() : Offsets.dueBy(schedule, events.finish());
      if (!watcher.awaitIncluding(end, Run.STANDSTILL)) {
        verdict.addUnchecked("the restored cluster stood still before it held every event");
      }
      Duration caughtUp = underLoad ? fresh : since(commandMillis);
      watcher.violations().forEach(verdict::addWrong);

      Sighting restored =
          sightings.reversed().stream()
              .filter(seen -> seen.epoch() <= epoch)
              .findFirst()
              .orElse(sightings.getFirst());
      if (!first.offsets().includes(restored.offsets())) {
        verdict.addWrong("the restored cluster lacks events of epoch " + restored.epoch());
      }
      int made = transfers.check(first, epoch, verdict);
      try (HeldEpoch last = HeldEpoch.open(gateway, schedule.partitions())) {
        Checker.checkTables(marketplace, List.of(first, last), hasDashboards, verdict);
      }
      return new Result(
          epoch,
          made,
          Duration.ofMillis(Math.max(0, cutMillis - restored.seenMillis())),
          answered,
          caughtUp,
          underLoad);
    }
  }

  private boolean awaitFresh(EpochWatcher watcher) throws InterruptedException {
    long startMillis = System.currentTimeMillis();
    while (since(startMillis).compareTo(LONGEST_CHASE) < 0) {
      if (watcher
          .latest()
          .filter(seen -> seen.lagMillis(marketplace.schedule()) <= Report.FRESHNESS_TARGET_MILLIS)
          .isPresent()) {
        return true;
      }
      Thread.sleep(100);
    }
    return false;
  }

  private static Duration since(long millis) {
    return Duration.ofMillis(System.currentTimeMillis() - millis);
  }
}
