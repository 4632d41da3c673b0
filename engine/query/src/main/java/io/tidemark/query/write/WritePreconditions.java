package io.tidemark.query.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.WriteTarget;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What must still hold when a transaction's writes reach the shard, since its statements were bound
 * and run at an earlier epoch. Every request that commits starts with them.
 */
record WritePreconditions(List<Term> all) {
  static final WritePreconditions NONE = new WritePreconditions(List.of());

  /**
   * The terms for one table.
   *
   * @param name the one that it must still have, or null if the transaction has created it
   * @param sinceEpoch the first at which the transaction has seen its rows
   * @param upsertsFollowReads whether upserts, too, conflict with what was written since
   * @param unchanged whether any write since is a conflict, since it relies on all of the rows
   */
  record Term(
      RelationId table,
      @Nullable String name,
      long sinceEpoch,
      boolean upsertsFollowReads,
      boolean unchanged) {
    /** Asks no more than that the table has its name, and that the rows seen are still there. */
    static Term of(RelationId table, @Nullable String name, long sinceEpoch) {
      return new Term(table, name, sinceEpoch, false, false);
    }
  }

  /** Returns the terms of an UPDATE or DELETE that is a transaction of its own. */
  static WritePreconditions of(Relation.Table table, long sinceEpoch) {
    return new WritePreconditions(List.of(Term.of(table.id(), table.name(), sinceEpoch)));
  }

  /** A large write that an earlier release has begun has no terms. */
  Term of(RelationId table) {
    return all.stream()
        .filter(term -> term.table.equals(table))
        .findAny()
        .orElseGet(() -> Term.of(table, null, Long.MAX_VALUE));
  }

  /** Starts a request of some kind on these terms. */
  WireWriter begin(RequestKind kind) {
    WireWriter out = RequestKind.ON_TERMS.begin();
    writeTo(out);
    return kind.writeTo(out);
  }

  static WritePreconditions readFrom(WireReader in) {
    List<Term> terms = new ArrayList<>();
    for (int count = in.readInt(); count > 0; count--) {
      RelationId table = new RelationId(in.readInt());
      byte[] name = in.readOptionalBytes();
      terms.add(
          new Term(
              table,
              name == null ? null : new String(name, UTF_8),
              in.readLong(),
              in.readBoolean(),
              in.readBoolean()));
    }
    return new WritePreconditions(terms);
  }

  void writeTo(WireWriter out) {
    out.writeLong(all.size());
    for (Term term : all) {
      out.writeLong(term.table.value())
          .writeBytes(term.name == null ? null : term.name.getBytes(UTF_8))
          .writeLong(term.sinceEpoch)
          .writeBoolean(term.upsertsFollowReads)
          .writeBoolean(term.unchanged);
    }
  }

  /**
   * Returns whether the request may go on, or has to wait for another transaction.
   *
   * @throws SqlException if one of its tables is no longer what it has relied on
   */
  boolean check(WriteTarget target, StagingArea area) {
    for (Term term : all) {
      Relation.Table table = TableChange.tableIn(target.catalog(), term.table);
      if (term.name != null && !term.name.equals(table.name())) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "table \"%s\" was renamed while it was being written".formatted(term.name));
      }
      WriteHistory history = new WriteHistory(target, term.table);
      if (area.isLocked(term.table) || history.isClosed()) {
        return false;
      }
      if (term.unchanged && history.hasChangedSince(term.sinceEpoch)) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: \"%s\" has changed since this transaction read it"
                .formatted(table.name()));
      }
    }
    return true;
  }

  /**
   * Keeps others from writing the tables that a transaction's DDL gives up. That takes effect some
   * epochs after its writes, and what others wrote in between would be lost.
   */
  void closeTables(WriteTarget target, RelationId build) {
    all.stream()
        .filter(Term::unchanged)
        .forEach(term -> new WriteHistory(target, term.table).closeFor(build));
  }
}
