package io.tidemark.coordinator.state;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.function.Predicate;

/**
 * Brings what an earlier release has stored into today's form. A leader works the result out and
 * logs it, so a crash leaves each step either done on all coordinators or for the next leader to
 * do.
 */
public interface Migration {
  /**
   * Applies a record, on every coordinator, while the log is not yet one of {@link
   * LogFormat#CHANGES}.
   */
  void replay(ClusterState state, CommitLogRecord record);

  /** Returns a backup's state in a form that epochs can run on. */
  RestorePoint begin(RestorePoint backup);

  /** Returns the record that does the same for a state that is {@link StateFormat#UNMIGRATED}. */
  CommitLogRecord.BeginMigration begin(ClusterState state);

  /** Returns the record that follows either, and takes dangling references out of the catalog. */
  CommitLogRecord.Changed repair(ClusterState state);

  /**
   * Returns the record for a state that epochs can run on, and that this release has never led.
   *
   * @param found the format that the log had when this leader took over
   */
  CommitLogRecord.MarkDefects judge(ClusterState state, LogFormat found);

  /**
   * Returns a catalog in which the state that a source's misread events have reached is marked.
   *
   * @param hasCounted tells that of each {@linkplain
   *     io.tidemark.plan.catalog.KeptState.Tables#owner owner}
   */
  Catalog mark(
      Relation.Source source,
      List<Defect> misread,
      Predicate<RelationId> hasCounted,
      Catalog catalog);
}
