package io.tidemark.coordinator.pacing;

import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.standing.BlockedInputs;
import io.tidemark.plan.state.FailureCause;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Breakage;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * The views that fail although nothing more of them can be held. Going on without them would cost
 * their state, so their input waits instead: in storage if the view may be left behind, and else in
 * its sources. It is let through again after a wait that doubles with each failure. A new leader
 * knows of none, and so tries them all at once.
 */
final class BlockedViews {
  static final long FIRST_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private final long longestWaitNanos;
  private final SortedMap<RelationId, Block> blocks = new TreeMap<>();

  /**
   * The input of a view that {@code canStore} has not yet failed on its way into storage. One that
   * {@code isLeftOut} has failed even without input, so workers do not make its operators.
   */
  private record Block(
      String message,
      String messageIfAlone,
      boolean canStore,
      boolean compiles,
      boolean isLeftOut,
      long sinceNanos,
      long waitNanos) {}

  BlockedViews(long longestWaitNanos) {
    this.longestWaitNanos = longestWaitNanos;
  }

  void block(
      Relation view,
      FailureCause cause,
      String reason,
      boolean wasHalted,
      Catalog catalog,
      long nowNanos) {
    Block last = blocks.get(view.id());
    boolean compiles = cause != FailureCause.COMPILATION;
    boolean canStore =
        compiles && (last == null || (last.canStore && !isBlocked(view.id(), catalog, nowNanos)));
    UnaryOperator<String> message =
        effect ->
            "%s \"%s\" cannot take its input, %s: %s; %s"
                .formatted(
                    ObjectKind.of(view).noun(),
                    view.name(),
                    effect,
                    reason,
                    compiles
                        ? "it is tried again within a minute, so remove the cause, or replace or drop it"
                        : "drop it, or run a release that can compile it");
    long waitNanos =
        last == null ? FIRST_WAIT_NANOS : Math.min(longestWaitNanos, 2 * last.waitNanos);
    blocks.put(
        view.id(),
        new Block(
            message.apply("so all that feeds it waits"),
            message.apply("which is stored for it"),
            canStore,
            compiles,
            !compiles || wasHalted,
            nowNanos,
            waitNanos));
  }

  /** Forgets how long all other views have waited. */
  void retain(Set<RelationId> views) {
    blocks.keySet().retainAll(views);
  }

  /** A RESUME ends the wait, since its user expects the cause to be gone. */
  boolean isBlocked(RelationId view, Catalog catalog, long nowNanos) {
    Block block = blocks.get(view);
    return block != null
        && (!block.compiles
            || (nowNanos - block.sinceNanos < block.waitNanos && !isResuming(view, catalog)));
  }

  /** Returns whether a view's next version has one of its held operators at work again. */
  static boolean isResuming(RelationId id, Catalog catalog) {
    return resumedAs(id, catalog).isPresent();
  }

  /** Returns that next version. */
  static Optional<RelationId> resumedAs(RelationId id, Catalog catalog) {
    return catalog
        .views()
        .filter(next ->
            next.building()
                && next.follows(id)
                && next.inheritance() != null
                && next.inheritance().kept().stream()
                    .anyMatch(kept -> catalog.holds(id, kept.earlierOperator() + 1)))
        .map(Relation::id)
        .findFirst();
  }

  /** Returns those that workers have to leave out of their dataflow. */
  List<RelationId> uncompiled(Catalog catalog, long nowNanos) {
    return blocks.entrySet().stream()
        .filter(entry -> entry.getValue().isLeftOut && isBlocked(entry.getKey(), catalog, nowNanos))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns an error for each view that cannot be read because of a block.
   *
   * @param suspects the blocks of a {@link CulpritSearch}
   * @param committed the errors of the last epoch that has committed
   * @param overQuota the views that may store no more input
   */
  List<RelationStatus> errors(
      Catalog catalog,
      List<RelationStatus> suspects,
      List<RelationStatus> committed,
      List<RelationId> overQuota,
      long nowNanos) {
    List<RelationStatus> errors = new ArrayList<>(suspects);
    blocks.forEach((id, block) -> {
      if (block.isLeftOut && isBlocked(id, catalog, nowNanos)) {
        // The views over it do not run either. One that is being built misses its history for good.
        for (Relation each : catalog.withDependents(id)) {
          errors.add(
              each.building()
                  ? new Breakage(each.id(), block.message)
                  : new RelationStatus.Blocked(each.id(), block.message, /* confined= */ false));
        }
      } else if (isBlocked(id, catalog, nowNanos)) {
        errors.add(
            block.canStore
                    && !overQuota.contains(id)
                    && (catalog.mayLeaveBehind(id) || readsALockedTable(id, catalog, committed))
                ? new RelationStatus.Blocked(id, block.messageIfAlone, /* confined= */ true)
                : new RelationStatus.Blocked(id, block.message, /* confined= */ false));
      }
    });
    // A view that stands still is right for its epoch, unless its rows depend on the time.
    BlockedInputs inputs = new BlockedInputs(catalog, errors);
    for (Relation.View view : catalog.views().toList()) {
      String why = inputs.why(view.id());
      if (why != null && Rels.usesNow(view.plan())) {
        errors.add(new RelationStatus.Blocked(view.id(), why, /* confined= */ false));
      }
    }
    // Nor is one with work left, and waiting for that work would not help.
    for (RelationStatus backlog : committed) {
      String why = inputs.why(backlog.view());
      if (why != null && backlog.passes() && !backlog.isLargeWrite()) {
        errors.add(new RelationStatus.Blocked(backlog.view(), why, /* confined= */ false));
      }
    }
    return errors.stream().distinct().toList();
  }

  /** A large write must go on even for a critical view, since all pins wait for its lock. */
  private static boolean readsALockedTable(
      RelationId view, Catalog catalog, List<RelationStatus> errors) {
    return errors.stream()
        .anyMatch(error -> error.isLargeWrite() && catalog.inputs().needs(view, error.view()));
  }
}
