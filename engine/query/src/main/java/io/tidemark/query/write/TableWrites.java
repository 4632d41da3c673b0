package io.tidemark.query.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.plan.Relation;
import io.tidemark.query.operator.Bindings;
import io.tidemark.query.planning.WriteCandidates;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.query.worker.OneShard;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a transaction asks of one table, as it travels to the shard.
 *
 * @param proposals run first, on the rows that the table has at the commit
 */
record TableWrites(Mode mode, List<Proposals> proposals, TableChange change) {
  /** How the shard treats them. */
  enum Mode {
    PLAIN,
    /** The proposals are one statement's, which may not write a key twice. */
    ONE_STATEMENT,
    /** ON CONFLICT found the added keys free at the transaction's epoch. */
    MERGED,
    /** All stored rows go. */
    TRUNCATING
  }

  /** A change of the stored rows, and how many rows its statement reports. */
  record Resolved(TableChange change, long rowCount) {
    Resolved(TableChange change) {
      this(change, change.rowCount());
    }
  }

  static TableWrites readFrom(WireReader in, Function<RelationId, Relation.Table> tables) {
    Mode mode = Mode.valueOf(new String(in.readBytes(), UTF_8));
    List<Proposals> proposals =
        Stream.generate(() -> Proposals.readFrom(in)).limit(in.readInt()).toList();
    return new TableWrites(mode, proposals, TableChange.readFrom(in, tables));
  }

  void writeTo(WireWriter out) {
    out.writeBytes(mode.name().getBytes(UTF_8)).writeLong(proposals.size());
    proposals.forEach(each -> each.writeTo(out));
    change.writeTo(out);
  }

  /** Returns requests of bounded size that have the same effect, one after the other. */
  List<byte[]> pieces() {
    Relation.Table table = change.table();
    TableChange none = new TableChange(table, new WriteBudget());
    List<TableWrites> pieces = new ArrayList<>();
    if (mode == Mode.TRUNCATING) {
      pieces.add(new TableWrites(mode, List.of(), none));
    }
    Mode rest = mode == Mode.TRUNCATING ? Mode.PLAIN : mode;
    for (Proposals each : proposals) {
      if (mode == Mode.ONE_STATEMENT && each.action().updates()) {
        // The shard would notice a key that comes twice only within one piece.
        each.requireDistinctKeys(table);
      }
      for (RowLog part : each.rows().inPieces()) {
        pieces.add(new TableWrites(rest, List.of(new Proposals(each.action(), part)), none));
      }
    }
    for (RowLog part : change.removed().inPieces()) {
      pieces.add(new TableWrites(rest, List.of(), new TableChange(table, part, none.added())));
    }
    for (RowLog part : change.added().inPieces()) {
      pieces.add(new TableWrites(rest, List.of(), new TableChange(table, none.removed(), part)));
    }
    return pieces.stream().map(TableWrites::request).toList();
  }

  private byte[] request() {
    WireWriter out = RequestKind.CHANGE_ROWS.begin();
    writeTo(out);
    return out.toBytes();
  }

  /** Returns what they mean for the rows that are stored now, or throws if they conflict. */
  Resolved resolve(ShardReader shard) {
    Relation.Table table = change.table();
    Constraints constraints = new Constraints(table);
    constraints.checkUnchanged(change.removed(), shard);
    if (mode == Mode.TRUNCATING) {
      LocalQuery.run(
          table,
          WriteCandidates.all(table),
          new Bindings(new Vector[0], 0, 0).contextOn(new OneShard(shard)),
          shard,
          change.removed()::add);
    } else if (mode == Mode.MERGED) {
      try {
        constraints.checkUnique(change.removed().batches(), change.added().batches(), shard);
      } catch (SqlException _) {
        throw Constraints.conflict();
      }
    }
    if (proposals.isEmpty()) {
      return new Resolved(change);
    }
    Merge merge = new Merge(table, keys -> constraints.get(shard, keys), new WriteBudget());
    proposals.forEach(each -> merge.apply(each, mode == Mode.ONE_STATEMENT));
    TableChange merged = merge.change(false);
    merged.added().addAll(change.added());
    return new Resolved(merged, merge.rowCount());
  }
}
