package io.tidemark.router;

import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.CoordinatorList;
import io.tidemark.protocol.ServingReplicas;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway needs kept readable, as its heartbeats tell the coordinators. Safe from any
 * thread.
 */
final class Lease {
  /** Short queries register nothing, and have at least this long to read their epoch. */
  private static final long SHORT_QUERY_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long PROMISED_PIN_NANOS = Duration.ofMinutes(10).toNanos();

  private static final long OVERDUE_NANOS = Duration.ofMillis(250).toNanos();

  private final Platform platform;
  private final Supplier<CoordinatorList> roster;
  private final EpochFeed feed;
  private final QueryDelay delay;
  private final @Nullable ServingReplicas serving;
  private final long incarnation;
  private final Map<Long, Integer> held = new ConcurrentHashMap<>();
  private final Set<Claim> claims = ConcurrentHashMap.newKeySet();

  /** When each pin that has been looked up was last asked for, or known to stand. */
  private final SortedMap<Long, Long> pinNanos = new TreeMap<>();

  /** For each epoch that has the rows of a locked table, the last epoch that reads them there. */
  private final Map<Long, Long> lastReaders = new ConcurrentHashMap<>();

  private final List<Sample> recent = new ArrayList<>();
  private long sequence;
  private boolean hasEnded;
  private volatile long floor;
  private volatile long renewedNanos;
  private volatile long confirmingEpoch;

  private record Sample(long atNanos, long epoch) {}

  private final class Claim implements Cluster.PinClaim {
    final long epoch;
    final long sinceNanos = platform.clock().nanos();

    Claim(long epoch) {
      this.epoch = epoch;
    }

    @Override
    public boolean stands() {
      return claims.contains(this);
    }

    @Override
    public void close() {
      claims.remove(this);
    }
  }

  Lease(
      Platform platform,
      Supplier<CoordinatorList> roster,
      EpochFeed feed,
      QueryDelay delay,
      @Nullable ServingReplicas serving) {
    this.serving = serving;
    this.platform = platform;
    this.roster = roster;
    this.feed = feed;
    this.delay = delay;
    this.incarnation = platform.newRandom().nextLong();
    this.renewedNanos = platform.clock().nanos();
  }

  long incarnation() {
    return incarnation;
  }

  Snapshot.Hold hold(long epoch) {
    held.merge(epoch, 1, Integer::sum);
    AtomicBoolean closed = new AtomicBoolean();
    return () -> {
      if (closed.compareAndSet(false, true)) {
        held.computeIfPresent(epoch, (_, count) -> count == 1 ? null : count - 1);
      }
    };
  }

  /**
   * Keeps a pinned epoch until a moment after this gateway has heard that the pin is gone. A hold
   * counts only from the next heartbeat, and the pin may be released or lapse before that.
   */
  synchronized void follow(long pin) {
    if (pinNanos.put(pin, platform.clock().nanos()) == null) {
      renew();
    }
  }

  /** Works as {@link Cluster#claim} does. */
  Cluster.PinClaim claim(long pin) {
    Claim claim = new Claim(pin);
    claims.add(claim);
    follow(pin);
    return claim;
  }

  boolean isHolding() {
    return !held.isEmpty();
  }

  /** Keeps the epoch that a round is confirming, or with 0 none. */
  void confirming(long epoch) {
    confirmingEpoch = epoch;
  }

  /**
   * Coordinators assume that a gateway stops serving new epochs when it falls silent, so one whose
   * heartbeat is starved must speak up before it does.
   */
  void renewIfOverdue() {
    if (platform.clock().nanos() - renewedNanos > OVERDUE_NANOS) {
      renew();
    }
  }

  /** These count as held, so that operators see who keeps them. */
  private Stream<Long> onlyClaimed(@Nullable EpochSnapshot newest) {
    return claims.stream()
        .map(claim -> claim.epoch)
        .filter(epoch -> newest != null && !newest.pinned().contains(epoch));
  }

  private Stream<Long> heldEpochs(@Nullable EpochSnapshot newest) {
    return Stream.of(Stream.of(confirmingEpoch), held.keySet().stream(), onlyClaimed(newest))
        .flatMap(epochs -> epochs)
        .filter(epoch -> epoch > 0)
        .distinct()
        .sorted();
  }

  /** Returns whether this node keeps what it holds by itself, and the cluster only its claims. */
  boolean isLocal() {
    return serving != null;
  }

  /** Returns the oldest epoch that short queries may be reading. */
  long floor() {
    return floor;
  }

  /** Notes which earlier epochs a serving node must keep together with this one. */
  void heard(CommittedEpoch epoch) {
    if (serving != null) {
      epoch.priorEpochs().forEach(prior -> lastReaders.merge(prior, epoch.epoch(), Math::max));
    }
  }

  /** Has a serving node's replicas keep what the workers do, and all that is needed here. */
  synchronized void keepLocally(ToWorker.Committed notice) {
    if (serving != null) {
      Set<Long> epochs = new HashSet<>(pinNanos.keySet());
      heldEpochs(feed.newest()).forEach(epochs::add);
      lastReaders
          .entrySet()
          .removeIf(prior ->
              prior.getValue() < floor
                  && epochs.stream()
                      .noneMatch(epoch -> epoch >= prior.getKey() && epoch <= prior.getValue()));
      epochs.addAll(lastReaders.keySet());
      serving.retain(notice, new ServingReplicas.Reading(floor, epochs));
    }
  }

  /** Gives up all epochs. If this word is lost, they are kept as those of any silent gateway. */
  synchronized void end() {
    hasEnded = true;
    renew();
  }

  synchronized void renew() {
    long now = platform.clock().nanos();
    renewedNanos = now;
    EpochSnapshot newest = feed.newest();
    if (newest != null) {
      newest.pinned().forEach(pin -> pinNanos.replace(pin, now));
    }
    claims.removeIf(claim -> now - claim.sinceNanos > PROMISED_PIN_NANOS);
    claims.forEach(claim -> pinNanos.put(claim.epoch, now));
    pinNanos.values().removeIf(nanos -> now - nanos > SHORT_QUERY_NANOS);
    ToCoordinator.Knowledge knowledge = feed.knowledge(newest);
    if (knowledge.epoch() > 0) {
      recent.add(new Sample(now, knowledge.epoch()));
    }
    floor = recent.isEmpty() ? 0 : recent.getFirst().epoch;
    while (recent.size() > 1 && now - recent.getFirst().atNanos > SHORT_QUERY_NANOS) {
      recent.removeFirst();
    }
    ToCoordinator status =
        new ToCoordinator.GatewayStatus(
            platform.network().self(),
            incarnation,
            ++sequence,
            knowledge,
            hasEnded ? ToCoordinator.GatewayStatus.NO_MORE_READS : floor,
            hasEnded ? List.of() : heldEpochs(newest).toList(),
            serving == null
                ? List.copyOf(pinNanos.keySet())
                : claims.stream().map(claim -> claim.epoch).distinct().sorted().toList(),
            serving == null ? null : serving.obstacle(),
            delay.nanos());
    platform.network().sendToAll(roster.get().coordinators(), Channel.COORDINATOR, status);
  }
}
