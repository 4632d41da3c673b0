package io.tidemark.client;

import io.tidemark.client.Cluster.Confirmation;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToGateway;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Confirms epochs with a majority of the coordinators, one round for all queries that are waiting.
 *
 * <p>A round tells them this gateway's newest epoch and asks for the highest that they know of. An
 * epoch is served only once a majority has been told of it, so the answers cover every epoch served
 * before. If they name a later one, the queries wait for a round that has told a majority of that.
 */
final class Confirmer {
  /** While queries keep arriving during rounds, rounds start no more often than this. */
  private static final long BUSY_PERIOD_NANOS = Duration.ofNanos(700_000).toNanos();

  private static final long ASK_ALL_NANOS = Duration.ofMillis(15).toNanos();
  private static final long GIVE_UP_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long NOT_ASKED = -1;

  private final Network network;
  private final Clock clock;
  private final Loop loop;
  private final List<NodeId> coordinators;
  private final int majority;
  private final EpochFeed feed;
  private final Lease lease;

  // All of these are guarded by this.
  private final List<Group> groups = new ArrayList<>();
  private @Nullable Group arriving;
  private @Nullable Round round;
  private List<NodeId> quickest;
  private boolean scheduled;
  private long rounds;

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
    final List<NodeId> answered = new ArrayList<>();
    long askedNanos;
    long highestEpoch;

    Round(ToCoordinator.Confirm request, @Nullable EpochSnapshot told, long startedNanos) {
      this.request = request;
      this.told = told;
      this.startedNanos = startedNanos;
      this.askedNanos = startedNanos;
    }
  }

  Confirmer(Platform platform, Loop loop, List<NodeId> coordinators, EpochFeed feed, Lease lease) {
    this.network = platform.network();
    this.clock = platform.clock();
    this.loop = loop;
    this.coordinators = coordinators;
    this.majority = coordinators.size() / 2 + 1;
    this.feed = feed;
    this.lease = lease;
    this.quickest = coordinators;
    // Answers to an earlier process of this node must not pass for answers to this one.
    this.rounds = platform.newRandom().nextLong();
  }

  void confirm(Executor executor, Confirmation callback) {
    synchronized (this) {
      if (arriving == null) {
        arriving = new Group(clock.nanos());
      }
      arriving.callbacks.computeIfAbsent(executor, _ -> new ArrayList<>()).add(callback);
      if (round != null || scheduled) {
        return;
      }
    }
    startRound();
  }

  void receive(NodeId coordinator, ToGateway.Confirmed answer) {
    if (answer.update() != null) {
      feed.accept(answer.update());
    }
    List<Group> served = new ArrayList<>();
    EpochSnapshot told;
    long pauseNanos;
    synchronized (this) {
      Round current = round;
      if (current == null
          || current.request.round() != answer.round()
          || current.answered.contains(coordinator)) {
        return;
      }
      current.answered.add(coordinator);
      current.highestEpoch = Math.max(current.highestEpoch, answer.highestEpoch());
      if (current.answered.size() < majority) {
        return;
      }
      round = null;
      quickest = current.answered;
      lease.confirming(0);
      told = current.told;
      for (Group group : groups) {
        group.neededEpoch =
            group.neededEpoch == NOT_ASKED ? current.highestEpoch : group.neededEpoch;
        if (told != null && told.epoch() >= group.neededEpoch) {
          served.add(group);
        }
      }
      groups.removeAll(served);
      boolean learned =
          !groups.isEmpty()
              && feed.knowledge(feed.newest()).epoch() > current.request.knowledge().epoch();
      pauseNanos = learned ? 0 : current.startedNanos + BUSY_PERIOD_NANOS - clock.nanos();
      scheduled = arriving != null || !groups.isEmpty();
      if (!groups.isEmpty() && !learned) {
        quickest = coordinators;
      }
      if (scheduled) {
        loop.schedule(Duration.ofNanos(Math.max(0, pauseNanos)), this::startRound);
      }
    }
    if (told != null) {
      served.forEach(group -> serve(group, told));
    }
  }

  /**
   * Asks all coordinators if the usual ones are slow, and fails queries that have waited too long.
   */
  void tick() {
    List<Group> expired = new ArrayList<>();
    Round repeated = null;
    synchronized (this) {
      long now = clock.nanos();
      groups.stream().filter(group -> now - group.sinceNanos > GIVE_UP_NANOS).forEach(expired::add);
      groups.removeAll(expired);
      if (round != null && now - round.askedNanos > ASK_ALL_NANOS) {
        round.askedNanos = now;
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
    if (repeated == null) {
      startRound();
    } else {
      ask(coordinators, repeated);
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
    List<NodeId> asked;
    synchronized (this) {
      scheduled = false;
      if (round != null || (arriving == null && groups.isEmpty())) {
        return;
      }
      if (arriving != null) {
        groups.add(arriving);
        arriving = null;
      }
      EpochSnapshot newest = feed.newest();
      started =
          new Round(
              new ToCoordinator.Confirm(++rounds, feed.knowledge(newest)), newest, clock.nanos());
      round = started;
      asked = quickest;
      lease.confirming(started.request.knowledge().epoch());
    }
    lease.renewIfOverdue();
    ask(asked, started);
  }

  private void ask(List<NodeId> nodes, Round asking) {
    nodes.forEach(node -> network.send(node, Channel.COORDINATOR, asking.request));
  }
}
