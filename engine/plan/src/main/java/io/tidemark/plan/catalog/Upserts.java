package io.tidemark.plan.catalog;

import io.tidemark.types.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * The events of an upsert source: its columns, and then those that say where the record lay and
 * whether it is a tombstone, which has only its key.
 */
public final class Upserts {
  /** Positions after the source's own columns. */
  public static final int PARTITION = 0;

  public static final int TIME_MILLIS = 1;
  public static final int OFFSET = 2;
  public static final int TOMBSTONE = 3;

  /**
   * The bits of the columns whose values an update leaves as they are, or NULL if there are none.
   */
  public static final int LEFT_OUT = 4;

  /** Whether the record was rejected. Only its key is known then, and perhaps what it left out. */
  public static final int UNREAD = 5;

  /** The log may have lost the successor of a record from before this time. */
  public static final int WHOLE_SINCE_MILLIS = 6;

  /**
   * Is 1 for the last row that a snapshot has of a table, and else 0. It only routes the event.
   * Those that earlier releases have left in a queue have other numbers here.
   */
  public static final int ENDS_SNAPSHOT = 7;

  /**
   * The encoded {@link io.tidemark.plan.source.RecordNote}. NULL if an earlier release read the
   * record.
   */
  public static final int NOTE = 8;

  public static final List<SqlType> RECORD_TYPES =
      List.of(
          SqlType.INTEGER,
          SqlType.BIGINT,
          SqlType.BIGINT,
          SqlType.BOOLEAN,
          SqlType.BYTEA,
          SqlType.BOOLEAN,
          SqlType.BIGINT,
          SqlType.BIGINT,
          SqlType.BYTEA);

  private Upserts() {}

  /** Returns whether a relation is an upsert source, whose current rows are stored. */
  public static boolean feed(Relation relation) {
    return relation instanceof Relation.Source source && !source.primaryKey().isEmpty();
  }

  public static List<SqlType> eventTypes(Relation source) {
    return Stream.concat(source.types().stream(), RECORD_TYPES.stream()).toList();
  }
}
