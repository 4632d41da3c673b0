package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeyOrder;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.ThrottledViews;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.standing.BlockedInputs;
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
import java.util.OptionalLong;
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
 *
 * <p>A failure that repeats always removes something. What fails even while it is halted is left
 * out of the dataflow. If no culprit is known, or it is out already, builds fail and then a {@link
 * CulpritSearch} begins.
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

  /** The relations whose failures have stopped their streams, each with its stream. */
  private final Map<RelationId, RelationId> stopped = new HashMap<>();

  // Those that the last plan gave no input and no work, and those that it left out altogether.
  private Set<RelationId> still = Set.of();
  private List<RelationId> leftOut = List.of();

  private OptionalLong unexplainedNanos = OptionalLong.empty();
  private @Nullable CulpritSearch search;

  /** What the last search has found. */
  private @Nullable RelationId found;

  private boolean isHopeless;

  private final BlockedViews blocked = new BlockedViews(REMEMBERED_NANOS);

  /** The generation of each view's last failure, which several workers may report. */
  private final Map<@Nullable RelationId, Long> generations = new HashMap<>();

  /** Notes a failure, and returns the record that sets its view aside if that is due. */
  public Optional<CommitLogRecord> judge(
      ToCoordinator.ViewFailed report, Catalog catalog, long nowNanos) {
    generations.values().removeIf(generation -> generation != report.generation());
    RelationId id = report.view();
    if (generations.put(id, report.generation()) != null) {
      return Optional.empty();
    }
    isHopeless = false;
    if (id == null || id.value() < Catalog.FIRST_USER_ID) {
      return judgeUnexplained(report.reason(), catalog, nowNanos);
    }
    return catalog.find(id).flatMap(relation -> judge(relation, report, catalog, nowNanos));
  }

  private Optional<CommitLogRecord> judge(
      Relation relation, ToCoordinator.ViewFailed report, Catalog catalog, long nowNanos) {
    RelationId id = relation.id();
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
    RelationId stream = relation.stream();
    if ((leftOut.contains(id) && report.cause() == FailureCause.COMPILATION)
        || !catalog.runsOperatorsOf(id)
        || !(relation instanceof Relation.View || relation.building() || stream != null)) {
      return judgeUnexplained(report.reason(), catalog, nowNanos);
    }
    LOG.error("Setting {} aside, because it keeps failing: {}", relation.name(), report.reason());
    if (stream != null && stopped.put(id, stream) == null) {
      String reason =
          isShortage && relation instanceof Relation.SourceTable
              ? "table \"%s\" cannot take its rows: %s; give the nodes more --memory, or shorten its longest rows and take a new snapshot"
                  .formatted(relation.name(), report.reason())
              : report.reason();
      return Optional.of(
          new CommitLogRecord.StopSource(
              stream, new SourceFailure(SourceFailure.Kind.OTHER, reason)));
    }
    shortages.remove(id);
    boolean canHold =
        report.operator() > 0
            && stream == null
            && !relation.isSink()
            && (!catalog.holds(id, report.operator()) || BlockedViews.isResuming(id, catalog));
    if (!canHold && (relation.hasStateOfItsOwn() || (stream != null && !relation.building()))) {
      blocked.block(
          relation, report.cause(), report.reason(), still.contains(id), catalog, nowNanos);
      // A RESUME lifts the block for as long as it runs, so it has to fail.
      return BlockedViews.resumedAs(id, catalog)
          .map(next -> new CommitLogRecord.SuspendView(next, report.reason(), 0, false));
    }
    // What the rest of a burst sends to a held operator in one epoch, that one must take at once.
    if (!isShortage) {
      slowed.remove(id);
      blocked.retain(slowed.keySet());
    }

    boolean isRepeated =
        catalog.failedOperators().getOrDefault(id, List.of()).contains(report.operator());
    return Optional.of(
        new CommitLogRecord.SuspendView(
            id, report.reason(), isRepeated && !canHold ? 0 : report.operator(), canHold));
  }

  private Optional<CommitLogRecord> judgeUnexplained(
      String reason, Catalog catalog, long nowNanos) {
    boolean repeats =
        unexplainedNanos.isPresent() && nowNanos - unexplainedNanos.getAsLong() <= REMEMBERED_NANOS;
    unexplainedNanos = OptionalLong.of(nowNanos);
    if (search == null && found != null && !still.contains(found)) {
      block(found, reason, catalog, nowNanos);
    } else if (repeats && !catalog.builds().isEmpty()) {
      return Optional.of(
          new CommitLogRecord.SuspendView(catalog.builds().getLast().id(), reason, 0, false));
    } else if (search != null) {
      isHopeless = !search.failed();
    } else if (repeats) {
      LOG.error("Halting relations by halves, to find the cause of a failure: {}", reason);
      search = new CulpritSearch(catalog, reason);
    }
    return Optional.empty();
  }

  private void block(RelationId id, String reason, Catalog catalog, long nowNanos) {
    found = catalog.find(id).isPresent() ? id : null;
    if (found != null) {
      LOG.error("Halting {}, because epochs fail unless it is: {}", catalog.get(id).name(), reason);
      slowed.put(id, nowNanos);
      blocked.block(catalog.get(id), FailureCause.OTHER, reason, false, catalog, nowNanos);
    }
  }

  /** Returns whether the last failure has left nothing to remove, so that haste is of no use. */
  public boolean isHopeless() {
    return isHopeless;
  }

  /** Notes that an epoch commits. */
  public void committed(Catalog catalog, long nowNanos) {
    CulpritSearch current = search;
    if (current != null) {
      current
          .committed(nowNanos)
          .ifPresent(culprit -> {
            search = null;
            block(culprit, current.reason(), catalog, nowNanos);
          });
    }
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
    stopped
        .entrySet()
        .removeIf(
            each -> catalog.find(each.getKey()).isEmpty() || stops.apply(each.getValue()) == null);
    still = new HashSet<>(stopped.keySet());
    leftOut = List.of();
    if (slowed.isEmpty() && halted.isEmpty() && still.isEmpty() && search == null) {
      return resuming;
    }
    slowed.keySet().removeIf(id -> catalog.find(id).isEmpty());
    slowed.replaceAll((id, nanos) ->
        isBehind(catalog.get(id), errors, catalog) || blocked.isBlocked(id, catalog, nowNanos)
            ? nowNanos
            : nanos);
    slowed.values().removeIf(nanos -> nowNanos - nanos > REMEMBERED_NANOS);
    found = found != null && slowed.containsKey(found) ? found : null;
    blocked.retain(slowed.keySet());
    List<RelationStatus> blocks =
        blocked.errors(
            catalog,
            search == null ? List.of() : search.blocks(catalog),
            errors,
            overQuota,
            nowNanos);
    still.addAll(new BlockedInputs(catalog, blocks).all());
    leftOut = blocked.uncompiled(catalog, nowNanos);
    halted.addAll(still);
    blocks.stream().filter(RelationStatus::blocks).map(RelationStatus::view).forEach(halted::add);
    return new ThrottledViews(
        List.copyOf(slowed.keySet()),
        List.copyOf(halted),
        resuming.waiting(),
        blocks,
        leftOut,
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
