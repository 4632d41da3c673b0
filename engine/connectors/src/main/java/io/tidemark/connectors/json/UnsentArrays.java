package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.ArrayFields;
import io.tidemark.connectors.decoding.BinaryText;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.OnDoubt;
import io.tidemark.plan.source.UnsentValues;
import io.tidemark.types.Column;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Notices updates in which a null may stand for a large array that has not changed. Debezium has a
 * placeholder for arrays of only some types, and sends null for the others. It does the same for a
 * bytea that it is told to send in base64.
 */
final class UnsentArrays {
  private final List<Column> columns;
  private final ColumnNames names;
  private final UnsentValues unsent;
  private final BitSet atRisk = new BitSet();

  UnsentArrays(List<Column> columns, DecodingRules rules) {
    this.columns = columns;
    names = new ColumnNames(columns, rules);
    BinaryText binary = rules.binaryText();
    unsent =
        rules.onNullArray() != OnDoubt.ACCEPT
            ? new UnsentValues(
                true,
                binary != BinaryText.UNKNOWN && binary != BinaryText.BYTES,
                binary == BinaryText.BASE64)
            : UnsentValues.NONE;
    for (int column = 0; column < columns.size(); column++) {
      atRisk.set(column, unsent.include(columns.get(column).type()));
    }
  }

  /** Returns what an update may have left out of the fields that have no column yet. */
  UnsentValues inUpdate(JsonValue before, JsonValue after) {
    return before.isNull() || countFields(before) < countFields(after) ? unsent : UnsentValues.NONE;
  }

  UnsentValues withoutOldRow() {
    return unsent;
  }

  private static int countFields(JsonValue row) {
    int[] count = {0};
    row.forEachField((_, _) -> count[0]++);
    return count[0];
  }

  /** Returns whether a row with these arrays, or with no schema, may have such a null. */
  boolean mayOccur(@Nullable ArrayFields inSchema) {
    return !atRisk.isEmpty() || (inSchema != null && inSchema.anyLacksPlaceholder());
  }

  /** Returns why a null in an update's new row may stand for a value, or else null. */
  @Nullable String doubtAbout(
      JsonValue before, JsonValue after, @Nullable ArrayFields inSchema, boolean changesKey) {
    if (!mayOccur(inSchema)) {
      return null;
    }
    BitSet doubted = new BitSet();
    after.forEachField((name, value) -> {
      int column = value.isNull() ? names.find(name).column() : -1;
      if (column >= 0) {
        Boolean bySchema = inSchema == null ? null : inSchema.lacksPlaceholder(name);
        doubted.set(column, bySchema != null ? bySchema : atRisk.get(column));
      }
    });
    // Under REPLICA IDENTITY FULL the old row has every column, and then no value is left out.
    before.forEachField((name, _) -> {
      int column = names.find(name).column();
      if (column >= 0) {
        doubted.clear(column);
      }
    });
    return doubted.isEmpty()
        ? null
        : ("column \"%s\" is null in %s, which Debezium also sends for a large value of this type"
                + " that has not changed: set the table's REPLICA IDENTITY to FULL, and give the source"
                + " on_null_array = 'accept'. If rows of over 2 kB were updated without that, also take a new snapshot")
            .formatted(
                columns.get(doubted.nextSetBit(0)).name(),
                changesKey ? "a change of the primary key" : "an update");
  }
}
