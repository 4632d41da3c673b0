package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.layout.Flaw;
import io.tidemark.dataflow.layout.RowReader.FailedRow;
import io.tidemark.plan.IdType;
import io.tidemark.plan.RecordNote;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Upserts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the keys of an upsert source that stand for several of MongoDB's documents. One row cannot
 * follow them all, so it is unknown from then on.
 */
final class MixedIds {
  private static final String REASON =
      "MongoDB's ids of two types share this key, so create the source again with _id JSONB PRIMARY KEY, over events that are not flattened";

  private final int width;
  private final int[] keyColumns;
  private final List<SqlType> storedTypes;

  MixedIds(Relation.Source source) {
    width = source.columns().size();
    keyColumns = source.primaryKey().stream().mapToInt(Integer::intValue).toArray();
    storedTypes = Upserts.eventTypes(source).subList(0, width + Upserts.OFFSET);
  }

  /** Returns each key's type after a batch, whose rows have the given keys. */
  IdType[] typesAfter(Batch batch, int[] keys, BytesVector storedNotes) {
    IdType[] types = new IdType[storedNotes.size];
    Arrays.setAll(types, key -> RecordNote.idTypeOf(storedNotes, key));
    for (int row = 0; row < batch.size(); row++) {
      types[keys[row]] = types[keys[row]].and(RecordNote.idTypeOf(notesOf(batch), row));
    }
    return types;
  }

  /** Returns what becomes of such a key, given any of its records. */
  PartialUpdates.Outcome outcomeOf(Batch batch, int row) {
    UnknownColumns doubts = new UnknownColumns();
    doubts.outdated.set(0, width);
    Arrays.stream(keyColumns).forEach(doubts.outdated::clear);
    Vector[] record = Batch.vectorsOf(storedTypes);
    for (int column = 0; column < record.length; column++) {
      if (doubts.outdated.get(column)) {
        record[column].addNull();
      } else {
        record[column].addFrom(batch.column(column), row);
      }
    }
    Flaw flaw =
        new Flaw(
            new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, REASON),
            FailedRow.shortened(ErrorLog.describe(storedTypes, batch, row, keyColumns)),
            doubts.outdated,
            false);
    return new PartialUpdates.Outcome(
        record, RecordNote.of(notesOf(batch), row), flaw, false, doubts);
  }

  private BytesVector notesOf(Batch batch) {
    return (BytesVector) batch.column(width + Upserts.NOTE);
  }
}
