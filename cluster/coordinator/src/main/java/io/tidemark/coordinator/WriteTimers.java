package io.tidemark.coordinator;

import io.tidemark.coordinator.reads.GatewayLeases;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.RequestId;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Gives up transactions with DDL whose writes do not come, since they are in others' way. */
final class WriteTimers {
  /** A gateway stops sending a write before this. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(25).toNanos();

  private static final long PATIENCE_IN_SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** A gateway repeats a request until it is decided, and gives up after this long. */
  private static final long ORPHANED_NANOS = Duration.ofSeconds(20).toNanos();

  private static final Outcome.Failed LATE =
      new Outcome.Failed(SqlState.CANNOT_CONNECT_NOW, "the transaction's writes did not come");

  private final Clock clock;
  private final Map<RelationId, Long> sinceNanos = new HashMap<>();
  private final Map<Asker, Long> askedNanos = new HashMap<>();

  private record Asker(long client, long sequence) {
    Asker(RequestId id) {
      this(id.client(), id.sequence());
    }
  }

  WriteTimers(Clock clock) {
    this.clock = clock;
  }

  /** Notes that the process which has a request's writes is still there. */
  void askedAbout(RequestId id) {
    askedNanos.replace(new Asker(id), clock.nanos());
  }

  /** Returns the records that abandon the transactions whose time is up. */
  List<CommitLogRecord> lapsed(ClusterState state, GatewayLeases gateways) {
    List<Build> waiting =
        state.history().newestCatalog().builds().stream().filter(Build::awaitsWrites).toList();
    sinceNanos.keySet().retainAll(waiting.stream().map(Build::id).toList());

    List<CommitLogRecord> records = orphaned(state, gateways);
    for (Build build : waiting) {
      // A gateway that has restarted is heard again, but has lost the writes.
      long owner = state.requestOf(build).id().client();
      boolean isHeard = gateways.heard().stream().anyMatch(status -> status.incarnation() == owner);
      if (isHeard && mayBeWriting(build, state.history().latest())) {
        sinceNanos.remove(build.id());
      }
      long waitedNanos = clock.nanos() - sinceNanos.computeIfAbsent(build.id(), _ -> clock.nanos());
      if (waitedNanos > (isHeard ? PATIENCE_NANOS : PATIENCE_IN_SILENCE_NANOS)) {
        sinceNanos.remove(build.id());
        records.add(new CommitLogRecord.FinishBuild(build.id(), LATE));
      }
    }
    return records;
  }

  /**
   * A large write may be the transaction's own, or one that it has to wait for. But its own stands
   * still while it is in doubt, and only giving it up then frees its tables.
   */
  private static boolean mayBeWriting(Build build, CommittedEpoch latest) {
    return latest.errors().stream().anyMatch(RelationStatus::isLargeWrite)
        && RelationStatus.all(TableLock.class, latest.errors())
            .noneMatch(lock ->
                build.id().equals(lock.stalledBuild()) && lock.isInDoubtAt(latest.timeMicros()));
  }

  /** Ends the backfills of transactions whose writes have died with their gateway. */
  private List<CommitLogRecord> orphaned(ClusterState state, GatewayLeases gateways) {
    List<CommitLogRecord> records = new ArrayList<>();
    Set<Asker> building = new HashSet<>();
    for (Build build : state.history().newestCatalog().builds()) {
      if (build.transaction() != null && build.transaction().writes() && !build.mayBeWritten()) {
        Asker asker = new Asker(state.requestOf(build).id());
        long unaskedNanos = clock.nanos() - askedNanos.computeIfAbsent(asker, _ -> clock.nanos());
        // Followers hear the gateways too, so a new leader need not wait all over again.
        boolean mayLive = gateways.hasHeardWithin(asker.client(), ORPHANED_NANOS);
        if (unaskedNanos > (mayLive ? ORPHANED_NANOS : PATIENCE_IN_SILENCE_NANOS)) {
          records.add(new CommitLogRecord.FinishBuild(build.id(), LATE));
        } else {
          building.add(asker);
        }
      }
    }
    askedNanos.keySet().retainAll(building);
    return records;
  }
}
