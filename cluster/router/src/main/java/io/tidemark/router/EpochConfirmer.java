package io.tidemark.router;

import static java.util.function.Predicate.not;

import io.tidemark.protocol.CoordinatorList;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToGateway;
import io.tidemark.router.Cluster.Confirmation;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Confirms epochs with a majority of the coordinators, one round for all queries that are waiting.
 *
 * <p>A round tells them this gateway's newest epoch and asks for the highest that they know of. An
 * epoch is served only once a majority has been told of it, so the answers cover every epoch served
 * before. If they name a later one, the queries wait for a round that has told a majority of that.
 */
final class EpochConfirmer {
  /** The pause before asking again for an epoch that the last round named but did not bring. */
  private static final long UNTIL_LEARNED_NANOS = 500_000;

  /** A round that has taken twice the usual time and this much more is put to all coordinators. */
  private static final long HEDGE_NANOS = Duration.ofNanos(400_000).toNanos();

  private static final long ASK_ALL_NANOS = Duration.ofMillis(15).toNanos();
  private static final long GIVE_UP_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long NO_COMMITS_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long BUSY_ROUNDS_PER_EPOCH = 20;
  private static final long NOT_ASKED = -1;

  private final Network network;
  private final Clock clock;
  private final Loop loop;
  private final Supplier<CoordinatorList> roster;
  private final EpochFeed feed;
  private final Lease lease;
  private final QueryDelay delay;

  // All of these are guarded by this.
  private final List<Group> groups = new ArrayList<>();
  private @Nullable Group arriving;
  private @Nullable Round round;

  /** The round that has just ended, if it named an epoch that is still to be told. */
  private @Nullable Round previous;

  private CoordinatorList witnesses;
  private List<NodeId> quickest;
  private boolean scheduled;
  private long rounds;
  private long roundsAtAnnouncement;
  private long usualNanos;
  private long lastRoundNanos;
  private OptionalLong servedNanos = OptionalLong.empty();
  private long nextRoundNanos;
  private long laggardsGeneration;
  private long laggardHeardIn = -1;

  /** Queries that share their rounds. */
  private static final class Group {
    final Map<Executor, List<Confirmation>> callbacks = new LinkedHashMap<>();
    final long sinceNanos;
    long neededEpoch = NOT_ASKED;

    Group(long sinceNanos) {
      this.sinceNanos = sinceNanos;
    }
  }

  private static final class Round {
    final ToCoordinator.Confirm request;
    final @Nullable EpochSnapshot told;
    final long startedNanos;
    final List<NodeId> asked;
    final List<NodeId> answered = new ArrayList<>();
    final Map<NodeId, Long> namedEpochs = new LinkedHashMap<>();
    long askedNanos;
    long highestEpoch;
    long periodNanos;
    long wallMillis;
    boolean hedged;

    /** Whether some of its answers are those of the round before. */
    boolean isShortened;

    Round(
        ToCoordinator.Confirm request,
        @Nullable EpochSnapshot told,
        long startedNanos,
        List<NodeId> asked) {
      this.asked = asked;
      this.request = request;
      this.told = told;
      this.startedNanos = startedNanos;
      this.askedNanos = startedNanos;
    }

    /**
     * Counts those as told who have themselves named its epoch. No new query may be in the round.
     */
    void takeAnswersOf(Round before, NodeId self, int majority) {
      before.namedEpochs.forEach((node, epoch) -> {
        if (told != null
            && epoch == told.epoch()
            && !node.equals(self)
            && answered.size() < majority - 1) {
          answered.add(node);
          isShortened = true;
          wallMillis = before.wallMillis;
          periodNanos = before.periodNanos;
        }
      });
    }
  }

  EpochConfirmer(
      Platform platform,
      Loop loop,
      Supplier<CoordinatorList> roster,
      EpochFeed feed,
      Lease lease,
      QueryDelay delay) {
    this.network = platform.network();
    this.clock = platform.clock();
    this.loop = loop;
    this.roster = roster;
    this.witnesses = roster.get();
    this.feed = feed;
    this.lease = lease;
    this.delay = delay;
    this.quickest = witnesses.coordinators();
    // Answers to an earlier process of this node must not pass for answers to this one.
    this.rounds = platform.newRandom().nextLong();
    this.roundsAtAnnouncement = rounds;
    this.nextRoundNanos = clock.nanos();
  }

  void confirm(Executor executor, Confirmation callback) {
    Round slow;
    List<NodeId> unasked = List.of();
    synchronized (this) {
      if (arriving == null) {
        arriving = new Group(clock.nanos());
      }
      arriving.callbacks.computeIfAbsent(executor, _ -> new ArrayList<>()).add(callback);
      slow = round;
      if (slow == null ? scheduled || !isDueElseSchedule() : !isToBeHedged(slow)) {
        return;
      }
      if (slow != null) {
        slow.hedged = true;
        unasked = witnesses.coordinators().stream().filter(not(slow.asked::contains)).toList();
      }
    }
    if (slow == null) {
      startRound();
    } else {
      ask(unasked, slow);
    }
  }

  /** Hears that a coordinator is still in an earlier generation, and cannot place a later one. */
  synchronized void noteBehind(long generation) {
    long own = feed.placement().generation();
    laggardsGeneration =
        own == laggardHeardIn ? Math.min(laggardsGeneration, generation) : generation;
    laggardHeardIn = own;
  }

  private SortedMap<Long, Long> ancestry() {
    Placement placement = feed.placement();
    return placement.generation() == laggardHeardIn
        ? placement.lineage().ids().tailMap(laggardsGeneration)
        : Collections.emptySortedMap();
  }

  synchronized Duration lastRound() {
    return Duration.ofNanos(lastRoundNanos);
  }

  /** Returns whether an epoch was confirmed less long ago than its answers were under way. */
  synchronized boolean hasJustConfirmed() {
    return servedNanos.isPresent() && clock.nanos() - servedNanos.getAsLong() < lastRoundNanos / 2;
  }

  /** Returns whether the next round may start now, and otherwise has it start when it may. */
  private boolean isDueElseSchedule() {
    long pauseNanos = nextRoundNanos - clock.nanos();
    if (pauseNanos > 0) {
      scheduled = true;
      loop.schedule(Duration.ofNanos(pauseNanos), this::startRound);
    }
    return pauseNanos <= 0;
  }

  /**
   * Coordinators assume that a gateway which they do not hear serves no new epochs, so it waits for
   * one that they committed while hearing it. While there are no commits, none is given up either.
   */
  private boolean isKeptFor(EpochSnapshot epoch) {
    return lease.isLocal()
        || feed.isLeased(epoch)
        || clock.nanos() - epoch.heardNanos() > NO_COMMITS_NANOS;
  }

  private boolean isToBeHedged(Round current) {
    return !current.hedged && clock.nanos() - current.startedNanos > 2 * usualNanos + HEDGE_NANOS;
  }

  void receive(NodeId coordinator, ToGateway.Confirmed answer) {
    if (answer.update() != null) {
      feed.accept(answer.update());
    }
    List<Group> served = new ArrayList<>();
    EpochSnapshot told;
    boolean startsNext;
    synchronized (this) {
      Round current = round;
      if (current == null
          || current.request.round() != answer.round()
          || answer.era() != witnesses.era()
          || current.answered.contains(coordinator)) {
        return;
      }
      current.answered.add(coordinator);
      current.namedEpochs.put(coordinator, answer.highestEpoch());
      current.highestEpoch = Math.max(current.highestEpoch, answer.highestEpoch());
      current.periodNanos = Math.max(current.periodNanos, answer.periodNanos());
      current.wallMillis = Math.max(current.wallMillis, answer.wallMillis());
      if (current.answered.size() < witnesses.majority()) {
        return;
      }
      round = null;
      quickest =
          current.hedged || quickest.size() > witnesses.majority() ? current.answered : quickest;
      long tookNanos = clock.nanos() - current.startedNanos;
      usualNanos += (Math.min(tookNanos, 2 * usualNanos + HEDGE_NANOS) - usualNanos) / 16;
      delay.confirmedIn(tookNanos);
      lease.confirming(0);
      told = current.told;
      if (told != null && feed.mayHaveComeLate(told)) {
        told.noteTime(current.wallMillis);
      }
      for (Group group : groups) {
        group.neededEpoch =
            group.neededEpoch == NOT_ASKED ? current.highestEpoch : group.neededEpoch;
        if (told != null && told.epoch() >= group.neededEpoch && isKeptFor(told)) {
          served.add(group);
        }
      }
      groups.removeAll(served);
      lastRoundNanos = current.isShortened ? lastRoundNanos : tookNanos;
      servedNanos = served.isEmpty() ? OptionalLong.empty() : OptionalLong.of(clock.nanos());
      boolean learned =
          !groups.isEmpty()
              && feed.knowledge(feed.newest()).epoch() > current.request.knowledge().epoch();

      previous = learned ? current : null;
      nextRoundNanos = current.startedNanos + (learned ? 0 : current.periodNanos);
      if (!groups.isEmpty() && !learned) {
        quickest = witnesses.coordinators();
        nextRoundNanos = clock.nanos() + UNTIL_LEARNED_NANOS;
      }
      startsNext = (arriving != null || !groups.isEmpty()) && isDueElseSchedule();
    }
    if (told != null) {
      served.forEach(group -> serve(group, told));
    }
    if (startsNext) {
      startRound();
    }
  }

  /**
   * Hears that the leader has announced an epoch. If this gateway is busy, its next round tries to
   * do without the leader, which has all commits to see to.
   */
  synchronized void spare(NodeId leader) {
    boolean busy = rounds - roundsAtAnnouncement >= BUSY_ROUNDS_PER_EPOCH;
    roundsAtAnnouncement = rounds;
    if (busy && quickest.contains(leader) && !leader.equals(network.self())) {
      List<NodeId> others =
          witnesses.coordinators().stream()
              .filter(node -> !node.equals(leader) && !network.isUnreachable(node, Channel.CONFIRM))
              .toList();
      quickest = others.size() >= witnesses.majority() ? others : quickest;
    }
  }

  /**
   * Asks all coordinators if the usual ones are slow, and fails queries that have waited too long.
   */
  void tick() {
    List<Group> expired = new ArrayList<>();
    Round repeated = null;
    boolean paused;
    synchronized (this) {
      paused = scheduled;
      long now = clock.nanos();
      groups.stream().filter(group -> now - group.sinceNanos > GIVE_UP_NANOS).forEach(expired::add);
      groups.removeAll(expired);
      if (roster.get().era() != witnesses.era()) {
        // Majorities of different eras need not meet, so a round counts one era's answers only.
        witnesses = roster.get();
        quickest = witnesses.coordinators();
        round = null;
        previous = null;
      }
      if (round != null && now - round.askedNanos > ASK_ALL_NANOS) {
        round.askedNanos = now;
        round.hedged = true;
        repeated = groups.isEmpty() ? null : round;
        round = repeated;
        lease.confirming(repeated == null ? 0 : repeated.request.knowledge().epoch());
      }
    }
    SqlException cause =
        new SqlException(
            SqlState.CANNOT_CONNECT_NOW,
            feed.newest() == null
                ? "the cluster is starting"
                : "this gateway cannot reach a majority of the coordinators");
    expired.forEach(group ->
        group.callbacks.forEach((executor, own) ->
            executor.execute(() -> own.forEach(callback -> callback.failed(cause)))));
    if (repeated != null) {
      ask(roster.get().coordinators(), repeated);
    } else if (!paused) {
      startRound();
    }
  }

  /**
   * Holds the epoch until the callbacks have run, however long their executors take to get there.
   */
  private void serve(Group group, Snapshot snapshot) {
    group.callbacks.forEach((executor, own) -> {
      Snapshot.Hold hold = snapshot.hold();
      executor.execute(() -> {
        try (hold) {
          own.forEach(callback -> callback.confirmed(snapshot));
        }
      });
    });
  }

  private void startRound() {
    Round started;
    synchronized (this) {
      scheduled = false;
      if (round != null || (arriving == null && groups.isEmpty())) {
        return;
      }
      if (arriving != null) {
        groups.add(arriving);
        arriving = null;
        previous = null;
      }
      EpochSnapshot newest = feed.newest();
      started =
          new Round(
              new ToCoordinator.Confirm(++rounds, feed.knowledge(newest), ancestry()),
              newest,
              clock.nanos(),
              quickest);
      if (previous != null) {
        started.takeAnswersOf(previous, network.self(), witnesses.majority());
        previous = null;
      }
      round = started;

      lease.confirming(started.request.knowledge().epoch());
    }
    lease.renewIfOverdue();
    ask(started.asked, started);
  }

  private void ask(List<NodeId> nodes, Round asking) {
    network.sendToAll(nodes, Channel.CONFIRM, asking.request);
  }
}
