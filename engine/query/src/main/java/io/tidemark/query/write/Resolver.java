package io.tidemark.query.write;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.WriteAdmission;
import io.tidemark.query.WriteTarget;
import io.tidemark.query.operator.Bindings;
import io.tidemark.query.planning.WriteCandidates;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.worker.OneShard;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.time.Duration;
import java.util.function.Function;

/**
 * Works out what a request means for the rows that are stored now, and throws if it conflicts with
 * another. It stores nothing. All views wait meanwhile, so its time and memory are bounded.
 *
 * @param tables finds the tables that the request names
 */
record Resolver(
    WriteTarget target,
    WriteAdmission admission,
    WritePreconditions terms,
    Function<RelationId, Relation.Table> tables) {
  /** A statement that makes more of the rows that it finds does not run within one epoch. */
  private static final int MAX_EDITED_BYTES = 4 << 20;

  /** Nor does one whose expressions take longer. */
  private static final Duration STATEMENT_TIME = Duration.ofMillis(100);

  /** The change that some writes make, up to so many of their proposed rows. */
  record Part(Resolved resolved, long mergedRows) {}

  /**
   * Resolves all that a transaction asks of one table.
   *
   * @throws MeteredReader.TooLong if that takes more than one epoch
   */
  Resolved whole(TableWrites writes) {
    if (writes.mode() == TableWrites.Mode.TRUNCATING) {
      Relation.Table table = writes.change().table();
      ShardReader shard = new MeteredReader(target.shard(), admission);
      RowLog all = new RowLog(table, editBudget());
      LocalQuery.run(
          table,
          WriteCandidates.all(table),
          new Bindings(new Vector[0], 0, 0).contextOn(new OneShard(shard)),
          shard,
          all::add);
      return new Resolved(
          new TableChange(table, all, writes.change().added()), WrittenKeys.hashes(table, all));
    }
    Part part = partOf(writes, 0, EvaluationSlices.MAX_ROWS);
    if (part.mergedRows < writes.proposedRows()) {
      throw new MeteredReader.TooLong();
    }
    return part.resolved;
  }

  /** Resolves writes that do not truncate, and whose first proposed rows have been merged. */
  Part partOf(TableWrites writes, long mergedRows, int rowsPerRun) {
    TableChange change = writes.change();
    Relation.Table table = change.table();
    WritePreconditions.Term term = terms.of(table.id());
    WriteHistory history = new WriteHistory(target, table.id());
    Constraints constraints = new Constraints(table);
    Resolved plain = new Resolved(change, writes.vacatedKeys());
    requireNo(history.mayBeChanged(plain.keys().removed(), term.sinceEpoch()));
    constraints.checkUnchanged(change.removed(), target.shard());
    if (writes.mode() == TableWrites.Mode.MERGED
        && history.mayBeAdded(plain.keys().added(), term.sinceEpoch())) {
      try {
        change.checkUnique(target.shard());
      } catch (SqlException _) {
        throw Constraints.conflict();
      }
    }
    if (writes.proposals().isEmpty()) {
      return new Part(plain, 0);
    }
    Merge merge =
        new Merge(
            table,
            keys -> constraints.get(target.shard(), keys),
            new EvaluationSlices(admission::elapsedNanos, STATEMENT_TIME, rowsPerRun),
            MAX_EDITED_BYTES);
    long merged =
        merge.apply(
            writes.proposals(), mergedRows, writes.mode() == TableWrites.Mode.ONE_STATEMENT);
    WrittenKeys keys = merge.writtenKeys();
    requireNo(
        term.upsertsFollowReads()
            && (history.mayBeChanged(keys.rewritten(), term.sinceEpoch())
                || history.mayBeAdded(keys.rewritten(), term.sinceEpoch())
                || history.mayBeVacated(keys.added(), term.sinceEpoch())));
    TableChange all = merge.change(false);
    all.added().addAll(change.added());
    return new Part(new Resolved(all, merge.rowCount(), keys.and(plain.keys())), merged);
  }

  /**
   * Runs an UPDATE or DELETE on the stored rows.
   *
   * @throws MeteredReader.TooLong if it has to find its rows outside the epoch
   */
  Resolved statement(WireReader in) {
    ShardReader shard = new MeteredReader(target.shard(), admission);
    byte[] statement = in.readBytes();
    byte[] parameters = in.readBytes();
    if (statement.length + parameters.length > EpochWork.MAX_BYTES) {
      throw new MeteredReader.TooLong();
    }
    Statement.Write write = Codec.decode(statement, Statement.Write.class);
    if (EpochWork.isTooLong(RowEdit.expressionsOf(write))) {
      throw new MeteredReader.TooLong();
    }
    Bindings bindings = Bindings.decode(RowEdit.parametersOf(write), parameters);
    RowEdit edit =
        new RowEdit(
            write,
            tables.apply(write.table()),
            bindings.contextOn(new OneShard(shard)),
            new EvaluationSlices(admission::elapsedNanos, STATEMENT_TIME));
    TableChange change = new TableChange(edit.table(), editBudget());
    edit.applyTo(shard, change);
    return new Resolved(change, edit.takeVacatedKeys());
  }

  private static WriteBudget editBudget() {
    return new WriteBudget(bytes -> {
      if (bytes > MAX_EDITED_BYTES) {
        throw new MeteredReader.TooLong();
      }
    });
  }

  private static void requireNo(boolean conflict) {
    if (conflict) {
      throw Constraints.conflict();
    }
  }
}
