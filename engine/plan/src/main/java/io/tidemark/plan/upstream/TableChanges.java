package io.tidemark.plan.upstream;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.stream.Stream;

/** The events of a {@link Relation.SourceTable}: its columns, and then these. */
public final class TableChanges {
  /** Rises with each event of the stream, so that events may travel in any order. */
  public static final int ORDER = 0;

  /** Whether the row goes. It has only its key then. */
  public static final int DELETES = 1;

  /** The bits of the columns that keep their values, or NULL if there are none. */
  public static final int LEFT_OUT = 2;

  /** Whether all rows go that were last written before its order. It has no values then. */
  public static final int TRUNCATES = 3;

  private TableChanges() {}

  public static List<SqlType> typesOf(Relation table) {
    return Stream.concat(
            table.types().stream(),
            Stream.of(SqlType.BIGINT, SqlType.BOOLEAN, SqlType.BYTEA, SqlType.BOOLEAN))
        .toList();
  }
}
