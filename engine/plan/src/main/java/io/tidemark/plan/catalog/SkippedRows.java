package io.tidemark.plan.catalog;

import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The rows that a view with {@code on_error = 'skip'} has set aside. They are stored with the view,
 * and are read as a table whose id is the negative of the view's.
 */
public final class SkippedRows {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("sqlstate", SqlType.TEXT),
          new Column("reason", SqlType.TEXT),
          new Column("input_row", SqlType.TEXT));

  /** Stands for the union of all views' tables. */
  public static final Relation.Virtual OF_ALL_VIEWS =
      new Relation.Virtual(
          new RelationId(40),
          RelationHeader.inTidemark("skipped_rows"),
          Stream.concat(Stream.of(new Column("view", SqlType.TEXT)), COLUMNS.stream()).toList());

  private SkippedRows() {}

  public static boolean areKept(Relation relation) {
    return relation instanceof Relation.View view
        && ViewOptions.SKIP.equals(view.options().get(ViewOptions.ON_ERROR));
  }

  public static Relation.Table of(RelationId view) {
    return new Relation.Table(
        new RelationId(-view.value()), OF_ALL_VIEWS.header(), COLUMNS, List.of(), List.of());
  }

  /** Returns the view whose skipped rows an id names, if it names such rows. */
  public static Optional<RelationId> viewOf(RelationId table) {
    return table.value() < 0 ? Optional.of(new RelationId(-table.value())) : Optional.empty();
  }
}
