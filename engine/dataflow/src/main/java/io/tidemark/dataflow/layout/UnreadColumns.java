package io.tidemark.dataflow.layout;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.OtherFields;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells in which of an upsert source's added columns a row's record may have had a value that was
 * not read. In the others the column's default is right. See journal/added-columns-of-upserts.md.
 */
final class UnreadColumns {
  /**
   * One name of an added column.
   *
   * @param hasNamesake whether an earlier column may have taken its field
   */
  private record Added(
      int column, SqlType type, int hash, boolean defaultsToNull, boolean hasNamesake) {
    boolean mayBeAmong(OtherFields fields) {
      return hasNamesake || fields.mayInclude(hash, defaultsToNull && fields.nullsAreReal(type));
    }
  }

  private final int firstAdded;
  private final List<Added> added;

  UnreadColumns(Relation source) {
    firstAdded = source.columns().size() - source.addedValues().size();
    added =
        source.defaults().stream()
            .filter(ColumnDefault::mayBeUnread)
            .flatMap(each ->
                Stream.concat(
                        Stream.of(source.columns().get(each.column()).name()),
                        each.aliases().stream())
                    .map(name -> added(source.columns(), each, name)))
            .toList();
  }

  private static Added added(List<Column> columns, ColumnDefault each, String name) {
    int hash = OtherFields.hashOf(name);
    return new Added(
        each.column(),
        columns.get(each.column()).type(),
        hash,
        requireNonNull(each.earlier()).text() == null,
        columns.stream()
            .limit(each.column())
            .anyMatch(
                column -> OtherFields.folded(column.name()).equals(OtherFields.folded(name))));
  }

  boolean canOccur() {
    return !added.isEmpty();
  }

  /** Returns those of a row. One without a note is of a release that kept none. */
  BitSet of(@Nullable RecordNote note) {
    BitSet unread = new BitSet();
    for (Added each : added) {
      if (note == null
          || (each.column >= firstAdded + note.addedColumns()
              && each.mayBeAmong(note.otherFields()))) {
        unread.set(each.column);
      }
    }
    return unread;
  }
}
