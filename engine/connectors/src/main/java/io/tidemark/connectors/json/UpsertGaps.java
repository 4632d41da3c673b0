package io.tidemark.connectors.json;

import io.tidemark.plan.source.OtherFields;
import java.util.BitSet;
import java.util.List;

/**
 * What the row of the upsert at hand does not hold: the columns for which Debezium sent its
 * placeholder, and the fields that have no column.
 */
final class UpsertGaps {
  private final ColumnNames names;
  private final int columnCount;
  private final List<Integer> primaryKey;
  private final BitSet leftOut = new BitSet();
  private final OtherFields.Builder otherNames = new OtherFields.Builder();
  private OtherFields otherFields = OtherFields.NONE;
  private boolean isVerbatim;

  UpsertGaps(ColumnNames names, int columnCount, List<Integer> primaryKey) {
    this.names = names;
    this.columnCount = columnCount;
    this.primaryKey = primaryKey;
  }

  /** Notes those of an object that has been scanned, and turns its placeholders into nulls. */
  void noteIn(FieldTexts texts, byte[] bytes, int from, int end) {
    if (!isVerbatim) {
      takeOutPlaceholders(texts);
    }
    if ((texts.signs & (Wrappers.FOREIGN | Wrappers.MAY_DELETE)) != 0) {
      noteOtherFields(JsonValue.ofEvent(bytes, from, end));
    }
  }

  private void takeOutPlaceholders(FieldTexts texts) {
    for (int column = 0; column < columnCount; column++) {
      int start = texts.starts[column];
      if (start != FieldTexts.NULL
          && PlaceholderTexts.matches(texts.bytes, start, texts.ends[column])
          && !primaryKey.contains(column)) {
        leftOut.set(column);
        texts.starts[column] = FieldTexts.NULL;
      }
    }
  }

  private void noteOtherFields(JsonValue event) {
    boolean sawAll =
        event.forEachField((name, value) -> {
          if (names.find(name).column() < 0) {
            otherNames.add(name, value.isNull());
          }
        });
    OtherFields seen = otherNames.build();
    otherFields = sawAll ? seen : OtherFields.ANY;
  }

  BitSet leftOut() {
    return leftOut;
  }

  OtherFields otherFields() {
    return otherFields;
  }

  void begin(boolean verbatim) {
    isVerbatim = verbatim;
    leftOut.clear();
    otherFields = OtherFields.NONE;
  }
}
