package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.catalog.BlockedInputs;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeyOrder;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.ThrottledViews;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.state.FailureCause;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what becomes of a view that fails, which rolls all views back. It is slowed, until it has
 * kept up for a minute. If it fails meanwhile it is suspended, and an upsert source is stopped. If
 * that does not help either, it is {@linkplain BlockedViews blocked}. No step gives state up.
 */
public final class ViewFailures {
  private static final Logger LOG = LoggerFactory.getLogger(ViewFailures.class);
  static final long REMEMBERED_NANOS = Duration.ofMinutes(1).toNanos();

  /** A slowed view asks for little, so a heap that is full is mostly others' doing, and passes. */
  private static final int TOLERATED_SHORTAGES = 2;

  /** When each slowed view last failed or was behind. */
  private final SortedMap<RelationId, Long> slowed = new TreeMap<>();

  /** When slowed views have lately found the heap full. */
  private final Map<RelationId, List<Long>> shortages = new HashMap<>();

  private final Set<RelationId> stoppedSources = new HashSet<>();
  private final BlockedViews blocked = new BlockedViews(REMEMBERED_NANOS);

  /** The generation of each view's last failure, which several workers may report. */
  private final Map<RelationId, Long> generations = new HashMap<>();

  /** Notes a failure, and returns the record that sets its view aside if that is due. */
  public Optional<CommitLogRecord> judge(
      ToCoordinator.ViewFailed report, Catalog catalog, long nowNanos) {
    generations.values().removeIf(generation -> generation != report.generation());
    RelationId id = report.view();
    Relation relation = catalog.find(id).orElse(null);
    if (generations.put(id, report.generation()) != null
        || relation == null
        || id.value() < Catalog.FIRST_USER_ID) {
      return Optional.empty();
    }
    if (report.cause() == FailureCause.KEY_MOVED && relation instanceof Relation.Source source) {
      // The epoch may have been planned before an ALTER that allows this.
      return KeyOrder.isByRecordTime(source)
          ? Optional.empty()
          : Optional.of(
              new CommitLogRecord.StopSource(
                  id, new SourceFailure(SourceFailure.Kind.KEY_MOVED, report.reason())));
    }
    if (slowed.put(id, nowNanos) == null) {
      LOG.warn("Slowing {} down, because it has failed: {}", relation.name(), report.reason());
      return Optional.empty();
    }
    boolean isShortage = report.cause() == FailureCause.MEMORY;
    if (isShortage && countShortage(id, nowNanos) <= TOLERATED_SHORTAGES) {
      return Optional.empty();
    }
    LOG.error("Setting {} aside, because it keeps failing: {}", relation.name(), report.reason());
    RelationId stream = relation.stream();
    if (stream != null) {
      stoppedSources.add(stream);
      return Optional.of(
          new CommitLogRecord.StopSource(
              stream, new SourceFailure(SourceFailure.Kind.OTHER, report.reason())));
    }
    shortages.remove(id);
    boolean canHold =
        report.operator() > 0
            && !relation.isSink()
            && (!catalog.holds(id, report.operator()) || BlockedViews.isResuming(id, catalog));
    if (!canHold && relation.hasStateOfItsOwn()) {
      blocked.block(relation, report.cause(), report.reason(), catalog, nowNanos);
      // A RESUME lifts the block for as long as it runs, so it has to fail.
      return BlockedViews.resumedAs(id, catalog)
          .map(next -> new CommitLogRecord.SuspendView(next, report.reason(), 0, false));
    }
    // What the rest of a burst sends to a held operator in one epoch, that one must take at once.
    if (!isShortage) {
      slowed.remove(id);
      blocked.retain(slowed.keySet());
    }

    return Optional.of(
        new CommitLogRecord.SuspendView(id, report.reason(), report.operator(), canHold));
  }

  /** Notes a shortage, and returns how many a view has lately had. */
  private int countShortage(RelationId id, long nowNanos) {
    shortages
        .values()
        .forEach(times -> times.removeIf(nanos -> nowNanos - nanos > REMEMBERED_NANOS));
    shortages.values().removeIf(List::isEmpty);
    List<Long> times = shortages.computeIfAbsent(id, _ -> new ArrayList<>());
    times.add(nowNanos);
    return times.size();
  }

  /** Returns the next epoch's caution, given the errors of the last that has committed. */
  public ThrottledViews caution(
      Catalog catalog,
      List<RelationStatus> errors,
      Function<RelationId, @Nullable SourceFailure> stops,
      List<RelationId> overQuota,
      long nowNanos) {
    ThrottledViews resuming = ThrottledViews.NONE.resumingInTurn(catalog, errors);
    // A key in a second partition may wait in the source's queue, and would fail each epoch.
    SortedSet<RelationId> halted = new TreeSet<>();
    for (RelationStatus error : errors) {
      SourceFailure stop = error.passes() ? stops.apply(error.view()) : null;
      if (stop != null && stop.kind() == SourceFailure.Kind.KEY_MOVED) {
        halted.add(error.view());
      }
    }
    if (slowed.isEmpty() && halted.isEmpty()) {
      return resuming;
    }
    slowed.keySet().removeIf(id -> catalog.find(id).isEmpty());
    slowed.replaceAll((id, nanos) ->
        isBehind(catalog.get(id), errors, catalog) || blocked.isBlocked(id, catalog, nowNanos)
            ? nowNanos
            : nanos);
    slowed.values().removeIf(nanos -> nowNanos - nanos > REMEMBERED_NANOS);
    stoppedSources.retainAll(slowed.keySet());
    blocked.retain(slowed.keySet());
    List<RelationStatus> blocks = blocked.errors(catalog, errors, overQuota, nowNanos);
    halted.addAll(new BlockedInputs(catalog, blocks).all());
    stoppedSources.stream().filter(id -> stops.apply(id) != null).forEach(halted::add);
    blocks.stream().filter(RelationStatus::blocks).map(RelationStatus::view).forEach(halted::add);
    return new ThrottledViews(
        List.copyOf(slowed.keySet()),
        List.copyOf(halted),
        resuming.waiting(),
        blocks,
        blocked.uncompiled(),
        List.of(),
        resuming.busyShards());
  }

  private static boolean isBehind(Relation relation, List<RelationStatus> errors, Catalog catalog) {
    return errors.stream()
        .filter(error -> error.passes() && !error.isLargeWrite())
        .filter(error -> isWorkedOff(error, catalog))
        .map(RelationStatus::view)
        .anyMatch(
            behind -> behind.equals(relation.id()) || relation.dependencies().contains(behind));
  }

  /** The backlog of a held or stopped operator lasts for as long as its view is suspended. */
  private static boolean isWorkedOff(RelationStatus backlog, Catalog catalog) {
    RelationId view = backlog.view();
    return isResuming(view, catalog)
        || !(catalog.holds(view, backlog.operator()) || catalog.hasMissedRows(view));
  }

  private static boolean isResuming(RelationId id, Catalog catalog) {
    return catalog.views().anyMatch(view -> view.building() && view.follows(id));
  }
}
