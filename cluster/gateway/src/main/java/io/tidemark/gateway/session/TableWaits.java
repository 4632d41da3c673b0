package io.tidemark.gateway.session;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.SessionCall;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.plan.state.TableLock;
import io.tidemark.router.Snapshot;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Tells which statements had better wait for a later epoch than run at this one. */
public final class TableWaits {
  /** How often such a statement looks at the newest epoch. */
  static final Duration POLL = Duration.ofMillis(100);

  /** A write is slowed and never refused, since the backlog may need it in order to end. */
  static final Duration LONGEST_BACKPRESSURE = Duration.ofSeconds(5);

  /**
   * For how long a pin or a read waits for views to catch up, beyond the time that large writes
   * take.
   */
  static final Duration LONGEST_CATCHING_UP = Duration.ofSeconds(10);

  /** For how long a transaction's first query waits for views that a later one might read. */
  static final Duration LONGEST_FORESIGHT = Duration.ofSeconds(2);

  private TableWaits() {}

  /** Returns whether a statement may have to wait for a later epoch, unless it pins or writes. */
  public static boolean holdsUp(Plan plan, Snapshot snapshot) {
    return !snapshot.errors().isEmpty()
        && (isLocked(plan, snapshot) || !aligningFor(plan, snapshot).isEmpty());
  }

  /**
   * Returns the published views that are in a short burst, or whose sources will soon be in step.
   */
  static List<RelationId> aligning(Snapshot snapshot) {
    return snapshot.errors().stream()
        .filter(snapshot::endsSoon)
        .map(RelationStatus::view)
        .filter(view -> !snapshot.catalog().get(view).building())
        .toList();
  }

  /** Returns those of them that a statement reads, unless it fails for another reason too. */
  static List<RelationId> aligningFor(Plan plan, Snapshot snapshot) {
    if (aligning(snapshot).isEmpty()) {
      return List.of();
    }
    List<RelationStatus> met =
        snapshot.errors().stream()
            .filter(error -> !error.isLargeWrite() && stopsRead(error, plan, snapshot.catalog()))
            .toList();
    return met.stream().allMatch(snapshot::endsSoon)
        ? met.stream().map(RelationStatus::view).toList()
        : List.of();
  }

  /** Returns whether sources that only the statement joins are expected to be in step soon. */
  static boolean joinsAligningSources(Plan plan, Snapshot snapshot) {
    return snapshot.skewAmong(readsOf(plan, snapshot)).filter(snapshot::endsSoon).isPresent();
  }

  /**
   * Returns whether a statement would pass its limit of staleness after a look for new files. A
   * subscription must also last until the next.
   */
  public static boolean awaitsLook(Plan plan, Snapshot snapshot, Duration maxStaleness) {
    return !maxStaleness.isZero()
        && snapshot.awaitsLook(
            readsOf(plan, snapshot), maxStaleness, plan.statement() instanceof Statement.Subscribe);
  }

  /** The epoch does not have the tables that the transaction has made. */
  static List<RelationId> readsOf(Plan plan, Snapshot snapshot) {
    return plan.query() != null
        ? plan.query().reads()
        : usedToWrite(plan).stream().filter(id -> snapshot.catalog().find(id).isPresent()).toList();
  }

  /** Returns whether a large write keeps a statement from running. Every such write ends. */
  static boolean isLocked(Plan plan, Snapshot snapshot) {
    return !snapshot.errors().isEmpty()
        && snapshot.errors().stream()
            .filter(RelationStatus::isLargeWrite)
            .anyMatch(
                lock -> stops(lock, plan, snapshot.catalog()) || holdsUpPin(lock, plan, snapshot));
  }

  /** No write need give way to a pin that another table's view is going to fail anyway. */
  private static boolean holdsUpPin(RelationStatus lock, Plan plan, Snapshot snapshot) {
    if (!calls(plan, SessionCall.Kind.PIN_EPOCH)) {
      return false;
    }
    Predicate<RelationId> isFed = id -> feeds(lock.view(), List.of(id), snapshot.catalog());
    List<RelationId> trailing =
        snapshot.errors().stream()
            .filter(error -> error.trailsItsSources() || error instanceof Skewed.Unaligned)
            .map(RelationStatus::view)
            .filter(isFed.negate())
            .toList();
    return snapshot.whyUnfinished(isFed).isPresent()
        && snapshot.whyUnfinished(trailing::contains).isEmpty();
  }

  /**
   * Returns why a statement may not pin an epoch, if that is so. A backup copies a view that is
   * behind together with its stored input, so it need not be able to read it.
   */
  public static Optional<SqlException> whyNoPin(Plan plan, Snapshot snapshot) {
    return calls(plan, SessionCall.Kind.BACKUP_ORIGIN)
        ? snapshot.whyCriticalAreUnfinished()
        : snapshot.whyUnfinished();
  }

  /** Fails a backup that is tied to an epoch whose copy would have other rows than it shows. */
  public static void checkCanBackUp(Plan plan, Snapshot snapshot) {
    for (RelationStatus error : snapshot.errors()) {
      if (error.isLargeWrite() && stopsBackup(error, plan, snapshot.catalog())) {
        throw new SqlException(
            snapshot.isPinned() ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE : error.state(),
            "epoch %d cannot be backed up, since a large write to \"%s\" was being applied; take a later one"
                .formatted(snapshot.epoch(), snapshot.catalog().get(error.view()).name()));
      }
    }
  }

  /** A backup has no prior versions, and a restore leaves out the tables that are being built. */
  private static boolean stopsBackup(RelationStatus lock, Plan plan, Catalog catalog) {
    return calls(plan, SessionCall.Kind.BACKUP_ORIGIN)
        && catalog.find(lock.view()).filter(table -> !table.building()).isPresent();
  }

  /** A write is better off with the new rows. */
  private static boolean stops(RelationStatus lock, Plan plan, Catalog catalog) {
    return stopsBackup(lock, plan, catalog) || stopsRead(lock, plan, catalog);
  }

  private static boolean stopsRead(RelationStatus error, Plan plan, Catalog catalog) {
    RelationStatus met =
        plan.statement() instanceof Statement.Subscribe
            ? TableLock.withoutPriorViews(error)
            : error;
    if (plan.query() != null && plan.query().isStoppedBy(met)) {
      return true;
    }
    List<RelationId> used = usedToWrite(plan);
    return !used.isEmpty() && feeds(error.view(), used, catalog);
  }

  /** Returns whether a statement pins its epoch, and may not pin this one. */
  static boolean pinMustWait(Plan plan, Snapshot snapshot) {
    return calls(plan, SessionCall.Kind.PIN_EPOCH) && whyNoPin(plan, snapshot).isPresent();
  }

  private static boolean calls(Plan plan, SessionCall.Kind kind) {
    return plan.calls().stream().anyMatch(call -> call.kind() == kind);
  }

  /** Returns whether a statement adds rows to a table that a view with a lasting backlog reads. */
  static boolean addsToBacklog(Plan plan, Snapshot snapshot) {
    RelationId table =
        switch (plan.statement()) {
          case Statement.Insert insert -> insert.table();
          case Statement.Update update -> update.table();
          case Statement.CopyIn copy -> copy.table();
          default -> null;
        };
    return table != null
        && snapshot.errors().stream()
            .anyMatch(error ->
                error.holdsSources(snapshot.catalog()::mayLeaveBehind)
                    && feeds(table, List.of(error.view()), snapshot.catalog()));
  }

  private static boolean feeds(RelationId table, Collection<RelationId> some, Catalog catalog) {
    return catalog.withDependents(table).stream().anyMatch(each -> some.contains(each.id()));
  }

  private static List<RelationId> usedToWrite(Plan plan) {
    List<RelationId> used = new ArrayList<>();

    switch (plan.statement()) {
      case Statement.Insert insert -> {
        used.add(insert.table());
        used.addAll(Rels.scanned(insert.rows()));
      }
      case Statement.Truncate truncate -> used.addAll(truncate.tables());
      case Statement.Write write -> used.add(write.table());
      case Statement.CopyIn copy -> used.add(copy.table());
      default -> {}
    }
    return used;
  }
}
