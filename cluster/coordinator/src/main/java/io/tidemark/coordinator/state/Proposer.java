package io.tidemark.coordinator.state;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.StateFormat;
import io.tidemark.types.ClusterVersion;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A leader's only way into the log. It logs each request about the catalog as the {@link
 * CatalogChange} that comes of it.
 *
 * <p>A change must follow from the records that are still on their way into the log. So it is
 * worked out on a copy of the state, to which each record is applied as it is proposed. The log
 * loses a record only when the leader's term ends, and the copy ends with it.
 */
public final class Proposer {
  private final ClusterState proposed;
  private final Consumer<CommitLogRecord> log;
  private final Function<Placement, List<CatalogRoom.Heap>> heaps;
  private BinaryOperator<Catalog> completion = (_, after) -> after;

  /** Makes one that knows of no node, and so finds room for any catalog. */
  public Proposer(ClusterState applied, Consumer<CommitLogRecord> log) {
    this(applied, log, _ -> List.of());
  }

  /** Starts from a state to which all earlier records have been applied. */
  public Proposer(
      ClusterState applied,
      Consumer<CommitLogRecord> log,
      Function<Placement, List<CatalogRoom.Heap>> heaps) {
    this.heaps = heaps;
    this.proposed = applied.copy();
    this.log = log;
  }

  /**
   * Logs a leader's first records, which restore a backup and migrate what an earlier release has
   * left.
   */
  public void begin(Optional<RestorePoint> origin, Migration migration) {
    LogFormat found = proposed.logFormat();
    boolean isOld =
        origin.map(RestorePoint::stateFormat).orElse(proposed.format()) == StateFormat.UNMIGRATED;
    if (origin.isPresent()) {
      append(new CommitLogRecord.Restore(migration.begin(origin.get())));
    } else if (isOld) {
      append(migration.begin(proposed));
    }
    if (isOld || proposed.logFormat() != LogFormat.CHANGES) {
      append(migration.repair(proposed));
    }
    append(new CommitLogRecord.Adopt(LogFormat.CHANGES));
    if (proposed.history().newestCatalog().clusterVersion() < ClusterVersion.OLDEST) {
      append(migration.judge(proposed, found));
    }
    if (proposed.format() == StateFormat.RUNNABLE) {
      append(new CommitLogRecord.FinishMigration(new TreeMap<>()));
    }
    boolean isNewCluster = proposed.placement().version() == 0;
    appendResult(keeper ->
        keeper.raiseClusterVersion(isNewCluster ? ClusterVersion.NEWEST : ClusterVersion.OLDEST));
  }

  /**
   * Logs a record, or what comes of it. A request that is repeated or has no effect logs nothing.
   */
  public void propose(CommitLogRecord record) {
    switch (record) {
      case CommitLogRecord.Commit commit -> {
        if (proposed.isNext(commit)) {
          CatalogChange change = decide(keeper -> keeper.commit(commit));
          append(change.isEmpty() ? commit : commit.with(change));
        }
      }
      case CommitLogRecord.Submitted request when request.concernsCatalog() -> {
        if (proposed.isNew(request)) {
          appendResult(keeper -> keeper.run(request));
        }
      }
      case CommitLogRecord.StartBuild start -> appendResult(keeper -> keeper.startBuild(start));
      case CommitLogRecord.FinishBuild finish -> appendResult(keeper -> keeper.finishBuild(finish));
      case CommitLogRecord.SuspendView suspend ->
          appendResult(keeper ->
              keeper.suspend(
                  suspend.view(), suspend.reason(), suspend.operator(), suspend.holds()));
      default -> append(record);
    }
  }

  /** From now on, has a function of the catalogs before and after a decision add to its record. */
  public void completeWith(BinaryOperator<Catalog> function) {
    completion = function;
  }

  /** Logs the next version of the newest catalog in {@link #history}. */
  public void define(Catalog next) {
    CatalogDraft draft = new CatalogDraft(proposed);
    draft.define(next);
    append(new CommitLogRecord.Changed(draft.change()));
  }

  /** Returns the epochs as they will be once all records so far are in the log. */
  public ReadableEpochs history() {
    return proposed.history();
  }

  private CatalogChange decide(Consumer<CatalogKeeper> decision) {
    CatalogDraft draft = new CatalogDraft(proposed);
    decision.accept(
        new CatalogKeeper(proposed, draft, new CatalogRoom(proposed.placement(), heaps)));
    Catalog before = proposed.history().newestCatalog();
    if (draft.catalog().version() != before.version()) {
      Catalog completed = completion.apply(before, draft.catalog());
      if (completed.version() != draft.catalog().version()) {
        draft.define(completed);
      }
    }
    return draft.change();
  }

  private void appendResult(Consumer<CatalogKeeper> decision) {
    CatalogChange change = decide(decision);
    if (!change.isEmpty()) {
      append(new CommitLogRecord.Changed(change));
    }
  }

  private void append(CommitLogRecord record) {
    proposed.apply(record);
    log.accept(record);
  }
}
