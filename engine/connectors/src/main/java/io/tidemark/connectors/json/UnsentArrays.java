package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.BinaryText;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.plan.UnsentValues;
import io.tidemark.types.Column;
import java.util.BitSet;
import java.util.List;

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
        rules.rejectsNullArrays()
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

  private static int countFields(JsonValue row) {
    int[] count = {0};
    row.forEachField((_, _) -> count[0]++);
    return count[0];
  }

  void checkUpdate(JsonValue before, JsonValue after) throws UnreadableEvent {
    if (atRisk.isEmpty()) {
      return;
    }
    // Under REPLICA IDENTITY FULL the old row has every column, and then no value is left out.
    BitSet doubted = (BitSet) atRisk.clone();
    before.forEachField((name, _) -> {
      int column = names.find(name).column();
      if (column >= 0) {
        doubted.clear(column);
      }
    });
    after.forEachField((name, value) -> {
      int column = names.find(name).column();
      if (column >= 0 && doubted.get(column) && value.isNull()) {
        throw new UnreadableEvent(
            ("column \"%s\": Debezium also sends null for a large value of this type that has not"
                    + " changed: set the table's REPLICA IDENTITY to FULL, or if its rows stay under"
                    + " 2 kB, give the source on_null_array = 'accept'")
                .formatted(columns.get(column).name()));
      }
    });
  }
}
