package io.tidemark.router;

import com.google.common.base.Suppliers;
import io.tidemark.protocol.CoordinatorList;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Takes and renews the advisory locks of one gateway's sessions. A lock is held while a majority of
 * the coordinators leases its key. It belongs to the client's loop.
 */
final class AdvisoryLocks {
  private static final Duration RENEWAL = Duration.ofMillis(500);

  private static final long TRUSTED_NANOS = ToCoordinator.ClaimLocks.TRUSTED.toNanos();

  /** A coordinator that has just started decides nothing for one lease's time. */
  private static final long UNDECIDED_NANOS =
      ToCoordinator.ClaimLocks.LEASE.toNanos() + TRUSTED_NANOS;

  private static final int LONGEST_BACKOFF_MILLIS = 50;

  private static final Outcome.Failed DDL_PENDING =
      new Outcome.Failed(
          SqlState.CANNOT_CONNECT_NOW, "the lock waits for earlier DDL, and no epochs commit");

  private static final Outcome.Failed WRITES_PENDING =
      new Outcome.Failed(
          SqlState.CANNOT_CONNECT_NOW,
          "the lock waits for writes of its last holder, and no epochs commit");

  private final Platform platform;
  private final Clock clock;
  private final Loop loop;
  private final Supplier<CoordinatorList> roster;
  private final Visibility visibility;
  private final IntConsumer endSession;
  private final Supplier<RandomGenerator> random;
  private final Map<Long, Claim> claims = new TreeMap<>();

  /** Completes once a write that changes nothing is visible, and so all that came before it. */
  private final Supplier<CompletableFuture<?>> emptyWrite;

  /** The latest of each coordinator's doubts whose writes are known to be visible, or void. */
  private final Map<NodeId, Long> settledMarks = new HashMap<>();

  private final long process;
  private long round;
  private long doubts;
  private boolean isRenewalDue;

  private record Request(
      long key,
      int pid,
      long sinceNanos,
      Duration patience,
      CompletableFuture<Optional<AdvisoryLock>> result) {}

  AdvisoryLocks(
      Platform platform,
      Loop loop,
      Supplier<CoordinatorList> roster,
      Visibility visibility,
      Supplier<CompletableFuture<?>> emptyWrite,
      IntConsumer endSession) {
    this.emptyWrite = emptyWrite;
    this.visibility = visibility;
    this.platform = platform;
    this.loop = loop;
    this.roster = roster;
    this.endSession = endSession;
    clock = platform.clock();
    random = Suppliers.memoize(platform::newRandom);
    process = clock.wallMillis();
    // An answer to an earlier process must not pass for one to this.
    round = process << 16;
  }

  /** Works as {@link Cluster#lock} does. Safe from any thread. */
  CompletableFuture<Optional<AdvisoryLock>> acquire(long key, int pid, Duration patience) {
    Request request = new Request(key, pid, clock.nanos(), patience, new CompletableFuture<>());
    loop.execute(() -> attempt(request));
    return request.result;
  }

  void receive(NodeId coordinator, ToGateway.LocksGranted vote) {
    for (Claim claim : List.copyOf(claims.values())) {
      if (vote.round() >= claim.firstRound && vote.granted().contains(claim.request.key)) {
        claim.granted(coordinator, vote);
      } else if (vote.round() >= claim.firstRound && vote.taken().contains(claim.request.key)) {
        claim.refusedBy(coordinator);
      }
    }
  }

  private void attempt(Request request) {
    if (claims.containsKey(request.key)) {
      retry(request);
    } else if (!request.result.isDone()) {
      claims.put(request.key, new Claim(request));
      send();
    }
  }

  /** Gateways that ask at the same time can split the votes, so each waits for a random time. */
  private void retry(Request request) {
    if (Duration.ofNanos(clock.nanos() - request.sinceNanos).compareTo(request.patience) > 0) {
      request.result.complete(Optional.empty());
    } else if (!request.result.isDone()) {
      loop.schedule(
          Duration.ofMillis(1 + random.get().nextLong(LONGEST_BACKOFF_MILLIS)),
          () -> attempt(request));
    }
  }

  private void send() {
    ToCoordinator message =
        new ToCoordinator.ClaimLocks(
            process, ++round, clock.nanos(), roster.get().era(), doubts, keys(true), keys(false));
    roster
        .get()
        .coordinators()
        .forEach(each -> platform.network().send(each, Channel.COORDINATOR, message));
    if (!isRenewalDue && !claims.isEmpty()) {
      isRenewalDue = true;
      loop.schedule(
          RENEWAL,
          () -> {
            List.copyOf(claims.values()).forEach(Claim::review);
            isRenewalDue = false;
            send();
          });
    }
  }

  private List<Long> keys(boolean held) {
    return claims.values().stream()
        .filter(claim -> claim.isHeld == held)
        .map(claim -> claim.request.key)
        .toList();
  }

  private static boolean hadNoEffect(Throwable failure) {
    return (failure instanceof CompletionException ? failure.getCause() : failure)
            instanceof SqlException error
        && error.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN
        && error.state() != SqlState.INTERNAL_ERROR;
  }

  private final class Claim implements AdvisoryLock {
    final Request request;
    final long firstRound = round + 1;
    private final long sinceNanos = clock.nanos();

    /** When the last message that each coordinator has granted was sent. */
    private final Map<NodeId, Long> grants = new HashMap<>();

    private final Map<NodeId, Long> doubtMarks = new HashMap<>();
    private final Set<NodeId> refusals = new HashSet<>();
    private volatile long confirmedNanos;
    volatile boolean isHeld;
    private boolean hasEndedSession;
    private long catalogVersion;
    private int era;

    /** Its session, and each of that one's changes that may still take effect. */
    private int users = 1;

    Claim(Request request) {
      this.request = request;
    }

    void granted(NodeId coordinator, ToGateway.LocksGranted vote) {
      CoordinatorList voters = roster.get();
      if (voters.era() != era) {
        era = voters.era();
        grants.clear();
      }
      grants.merge(coordinator, vote.sentNanos(), Math::max);
      doubtMarks.put(coordinator, vote.doubtMark());
      catalogVersion = Math.max(catalogVersion, vote.catalogVersion());
      List<Long> times =
          voters.coordinators().stream()
              .filter(grants::containsKey)
              .map(grants::get)
              .sorted()
              .toList();
      if (voters.era() == 0 || times.size() < voters.majority() || isLost()) {
        return;
      }
      confirmedNanos = times.get(times.size() - voters.majority());
      if (!isHeld && clock.nanos() - confirmedNanos < TRUSTED_NANOS / 2) {
        isHeld = true;
        handOverAt(catalogVersion);
      }
    }

    /** The last holder may have died while its DDL was logged, but not yet in an epoch. */
    private void handOverAt(long version) {
      var _ =
          visibility
              .await(snapshot -> snapshot.catalog().version() >= version, DDL_PENDING)
              .thenComposeAsync(_ -> settleDoubts(), loop)
              .whenCompleteAsync(
                  (_, failure) -> {
                    if (failure != null) {
                      request.result.completeExceptionally(failure);
                    }
                    if (!request.result.complete(Optional.of(this))) {
                      withdraw();
                    }
                  },
                  loop);
    }

    /**
     * A write whose outcome its holder never learnt can no longer begin. But it may lie in an epoch
     * that has yet to be served, however long that takes.
     */
    private CompletableFuture<?> settleDoubts() {
      Map<NodeId, Long> marks = Map.copyOf(doubtMarks);
      if (settledMarks.entrySet().containsAll(marks.entrySet())) {
        return CompletableFuture.completedFuture(marks);
      }
      // Only the second is sure to be in an epoch that has opened after the grant.
      return emptyWrite
          .get()
          .thenCompose(_ -> emptyWrite.get())
          .exceptionallyCompose(_ -> CompletableFuture.failedFuture(WRITES_PENDING.toException()))
          .thenRunAsync(() -> settledMarks.putAll(marks), loop);
    }

    @Override
    public long key() {
      return request.key;
    }

    void refusedBy(NodeId coordinator) {
      refusals.add(coordinator);
      if (!isHeld && refusals.size() >= roster.get().majority()) {
        withdraw();
        retry(request);
      }
    }

    void review() {
      if (isLost()) {
        if (!hasEndedSession) {
          hasEndedSession = true;
          endSession.accept(request.pid);
        }
      } else if (!isHeld && (!refusals.isEmpty() || request.result.isDone())) {
        withdraw();
        retry(request);
      } else if (!isHeld && clock.nanos() - sinceNanos > UNDECIDED_NANOS) {
        withdraw();
        request.result.completeExceptionally(
            new SqlException(
                SqlState.CANNOT_CONNECT_NOW,
                "no majority of the coordinators answers for the lock"));
      }
    }

    @Override
    public boolean isLost() {
      return isHeld && clock.nanos() - confirmedNanos > TRUSTED_NANOS;
    }

    @Override
    public void keepThrough(CompletableFuture<?> change) {
      loop.execute(() -> users++);
      var _ =
          change.whenCompleteAsync(
              (_, failure) -> {
                if (failure == null || hadNoEffect(failure)) {
                  dropUser();
                } else {
                  loop.schedule(
                      ToCoordinator.ClaimLocks.DOUBT,
                      () -> {
                        doubts++;
                        dropUser();
                      });
                }
              },
              loop);
    }

    @Override
    public void release() {
      loop.execute(this::dropUser);
    }

    private void dropUser() {
      if (--users == 0) {
        withdraw();
      }
    }

    private void withdraw() {
      if (claims.remove(request.key, this)) {
        send();
      }
    }
  }
}
