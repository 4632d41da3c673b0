package io.tidemark.coordinator.sources;

import io.tidemark.connectors.Connectors;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.state.OwedSlot;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps trying to drop each {@link OwedSlot}. It belongs to the leader's loop. */
public final class SlotReleases {
  private static final Logger LOG = LoggerFactory.getLogger(SlotReleases.class);

  /** The gateway tries first, and a reader may be making the slot just then. */
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(2);

  /** By then the server is taken to be gone, and its password is forgotten. */
  private static final Duration LONGEST = Duration.ofDays(30);

  private final Clock clock;
  private final ClusterState state;
  private final Connectors connectors;
  private final Consumer<CommitLogRecord> log;
  private final Map<Relation.Source, Tries> tries = new HashMap<>();

  private final class Tries {
    final long firstNanos = clock.nanos();
    long lastNanos = firstNanos;
    @Nullable Future<Boolean> last;
    boolean isOver;
  }

  public SlotReleases(
      Clock clock, ClusterState state, Connectors connectors, Consumer<CommitLogRecord> log) {
    this.clock = clock;
    this.state = state;
    this.connectors = connectors;
    this.log = log;
  }

  public void step() {
    tries.keySet().retainAll(state.owedSlots().stream().map(OwedSlot::source).toList());
    for (OwedSlot slot : state.owedSlots()) {
      RelationId id = slot.source().id();
      CommittedEpoch latest = state.history().latest();
      Relation.Source moved =
          (Relation.Source) state.history().newestCatalog().find(id).orElse(null);
      if (moved == null ? !latest.sources().containsKey(id) : slot.isReplacedIn(latest, moved)) {
        step(slot, moved, tries.computeIfAbsent(slot.source(), _ -> new Tries()));
      }
    }
  }

  private void step(OwedSlot slot, Relation.@Nullable Source moved, Tries own) {
    if (own.isOver || (own.last != null && !own.last.isDone())) {
      return;
    }
    Relation.Source source = slot.source();
    if (isTakenOver(source)
        || (own.last != null && own.last.state() == Future.State.SUCCESS && own.last.resultNow())) {
      own.isOver = true;
    } else if (clock.nanos() - own.firstNanos > LONGEST.toNanos()) {
      LOG.warn(
          "Drop replication slot {} of {} by hand", SlotOptions.of(source).slot(), source.name());
      own.isOver = true;
    } else if (clock.nanos() - own.lastNanos >= BETWEEN_TRIES.toNanos()) {
      own.lastNanos = clock.nanos();
      own.last = connectors.release(source, slot.server(), slot.lsn(), moved);
    }
    if (own.isOver) {
      log.accept(new CommitLogRecord.SlotReleased(source));
    }
  }

  /**
   * A source makes its slot itself, so one of the same name on the same server is no longer ours.
   */
  private boolean isTakenOver(Relation.Source dropped) {
    return state.history().newestCatalog().sources().stream()
        .filter(other ->
            SlotOptions.areIn(other) && SlotOptions.of(other).isNamedLike(SlotOptions.of(dropped)))
        .anyMatch(other -> SlotOptions.haveSameAddress(other, dropped));
  }
}
