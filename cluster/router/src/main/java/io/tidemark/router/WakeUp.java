package io.tidemark.router;

import io.tidemark.protocol.CoordinatorList;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Asks a resting cluster for an epoch when a query comes. The rows would be the same without, but
 * {@code now()}, time filters and {@code max_staleness} need a recent one. Safe from any thread.
 */
final class WakeUp {
  private static final long ASK_NANOS = Duration.ofMillis(150).toNanos();
  private static final long TOO_OLD_NANOS = Duration.ofMillis(300).toNanos();
  private static final long REPEAT_NANOS = Duration.ofMillis(50).toNanos();

  /** After this, queries go on with the epoch that there is, as they do through any stall. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final Platform platform;
  private final Loop loop;
  private final Supplier<CoordinatorList> roster;
  private final EpochFeed feed;

  // These are guarded by this.
  private final List<Runnable> waiting = new ArrayList<>();
  private long askedAfter;
  private long askedNanos;
  private long givenUpOn;

  WakeUp(Platform platform, Loop loop, Supplier<CoordinatorList> roster, EpochFeed feed) {
    this.platform = platform;
    this.loop = loop;
    this.roster = roster;
    this.feed = feed;
  }

  /** Asks if that is due, and returns whether the newest epoch is recent enough to be read. */
  boolean askIfDue() {
    EpochSnapshot newest = feed.newest();
    if (newest == null || !newest.precedesRest()) {
      return true;
    }
    long now = platform.clock().nanos();
    long ageNanos = now - newest.heardNanos();
    if (ageNanos > ASK_NANOS) {
      ask(newest.epoch(), now, ageNanos <= TOO_OLD_NANOS);
    }
    return ageNanos <= TOO_OLD_NANOS;
  }

  /**
   * Asks for a look at a source's files. A question that is lost is put again at the next epoch.
   */
  void askForLook(RelationId source) {
    for (var node : roster.get().coordinators()) {
      platform.network().send(node, Channel.COORDINATOR, new ToCoordinator.LookForFiles(source));
    }
  }

  /** Runs the task once the epoch that was asked for has come, or has not come in time. */
  void then(Runnable task) {
    synchronized (this) {
      if (isAwaiting()) {
        waiting.add(task);
        return;
      }
    }
    task.run();
  }

  /** Lets go of the tasks that need wait no longer. */
  void check() {
    List<Runnable> due;
    synchronized (this) {
      if (waiting.isEmpty() || isAwaiting()) {
        return;
      }
      due = List.copyOf(waiting);
      waiting.clear();
    }
    due.forEach(Runnable::run);
  }

  private boolean isAwaiting() {
    EpochSnapshot newest = feed.newest();
    return newest != null && newest.epoch() == askedAfter && givenUpOn != askedAfter;
  }

  /** An epoch that was asked for in time, and is late, has met a stall. Nobody waits for that. */
  private synchronized void ask(long epoch, long now, boolean isInTime) {
    if (epoch < askedAfter || (epoch == askedAfter && now - askedNanos < REPEAT_NANOS)) {
      return;
    }
    if (epoch > askedAfter) {
      loop.schedule(isInTime ? Duration.ZERO : PATIENCE, () -> giveUp(epoch));
    }
    askedAfter = epoch;
    askedNanos = now;
    for (var node : roster.get().coordinators()) {
      platform.network().send(node, Channel.COORDINATOR, new ToCoordinator.WakeUp(epoch));
    }
  }

  private void giveUp(long epoch) {
    synchronized (this) {
      givenUpOn = Math.max(givenUpOn, epoch);
    }
    check();
  }
}
