package io.tidemark.coordinator.sources;

import io.tidemark.connectors.Connectors;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.state.OwedSlot;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
  private final Map<RelationId, Tries> tries = new HashMap<>();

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
    tries.keySet().retainAll(state.owedSlots().stream().map(slot -> slot.source().id()).toList());
    for (OwedSlot slot : state.owedSlots()) {
      RelationId id = slot.source().id();
      if (!state.history().latest().sources().containsKey(id)) {
        step(slot, tries.computeIfAbsent(id, _ -> new Tries()));
      }
    }
  }

  private void step(OwedSlot slot, Tries own) {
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
      own.last = connectors.release(source, slot.server(), slot.lsn());
    }
    if (own.isOver) {
      log.accept(new CommitLogRecord.SlotReleased(source.id()));
    }
  }

  /**
   * A source makes its slot itself, so one of the same name on the same server is no longer ours.
   */
  private boolean isTakenOver(Relation.Source dropped) {
    return state.history().newestCatalog().sources().stream()
        .filter(other ->
            SlotOptions.areIn(other) && SlotOptions.of(other).isNamedLike(SlotOptions.of(dropped)))
        .anyMatch(other ->
            Stream.of("host", "port")
                .allMatch(
                    key -> Objects.equals(other.options().get(key), dropped.options().get(key))));
  }
}
