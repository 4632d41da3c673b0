package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.ArrayFields;
import io.tidemark.connectors.decoding.BinaryText;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.OnDoubt;
import io.tidemark.plan.source.UnsentValues;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Notices updates in which a null may stand for a large array that has not changed. Debezium has a
 * placeholder for arrays of only some types, and sends null for the others. It does the same for a
 * bytea that it is told to send in base64. Only a schema shows the origin's type, so without one
 * every column is in doubt that could hold such a value.
 */
final class UnsentArrays {
  private final List<Column> columns;
  private final ColumnNames names;
  private final DecodingRules rules;
  private final UnsentValues withSchema;
  private final UnsentValues withoutSchema;
  private final boolean isAnyAtRiskWithSchema;

  /**
   * A change of a row.
   *
   * @param inSchema null if the event has no schema
   * @param mayBeUpdate also true for the insert that ends a change of the primary key
   * @param isSurelyCaptured false if it may be any producer's row, in which nulls are ordinary
   */
  record Change(
      JsonValue before,
      JsonValue after,
      @Nullable ArrayFields inSchema,
      boolean mayBeUpdate,
      boolean isSurelyCaptured) {
    private boolean hidesTypes() {
      return inSchema == null && isSurelyCaptured;
    }
  }

  UnsentArrays(List<Column> columns, DecodingRules rules) {
    this.columns = columns;
    this.rules = rules;
    names = new ColumnNames(columns, rules);
    BinaryText binary = rules.binaryText();
    boolean doubts = rules.onNullArray() != OnDoubt.ACCEPT;
    boolean isBase64 = binary == BinaryText.BASE64;
    boolean isUnknown = binary == BinaryText.UNKNOWN;
    withSchema =
        doubts
            ? new UnsentValues(true, !isUnknown && binary != BinaryText.BYTES, isBase64, false)
            : UnsentValues.NONE;
    withoutSchema =
        doubts ? new UnsentValues(true, true, isBase64 || isUnknown, true) : UnsentValues.NONE;
    isAnyAtRiskWithSchema = columns.stream().map(Column::type).anyMatch(withSchema::include);
  }

  /** Returns what a change may have left out of the fields that have no column yet. */
  UnsentValues leftOutBy(Change change) {
    if (!change.mayBeUpdate
        || (!change.before.isNull() && countFields(change.before) >= countFields(change.after))) {
      return UnsentValues.NONE;
    }
    ArrayFields inSchema = change.inSchema;
    return change.hidesTypes() || (inSchema != null && inSchema.anyLacksPlaceholder())
        ? withoutSchema
        : withSchema;
  }

  private static int countFields(JsonValue row) {
    int[] count = {0};
    row.forEachField((_, _) -> count[0]++);
    return count[0];
  }

  /** Returns whether a row with these arrays may have such a null. */
  boolean mayOccur(ArrayFields inSchema) {
    return isAnyAtRiskWithSchema || inSchema.anyLacksPlaceholder();
  }

  /** Returns why a null in a change's new row, or in a later one, may stand for a value. */
  @Nullable String doubtAbout(Change change) {
    ArrayFields inSchema = change.inSchema;
    if (inSchema != null && !(change.mayBeUpdate && mayOccur(inSchema))) {
      return null;
    }
    UnsentValues unsent = change.hidesTypes() ? withoutSchema : withSchema;
    BitSet doubted = new BitSet();
    change.after.forEachField((name, value) -> {
      int column = value.isNull() || value.startsWith('[') ? names.find(name).column() : -1;
      if (column < 0) {
        return;
      }
      SqlType type = columns.get(column).type();
      Boolean bySchema = inSchema == null ? null : inSchema.lacksPlaceholder(name);
      doubted.set(
          column,
          value.isNull()
              ? change.mayBeUpdate && (bySchema != null ? bySchema : unsent.include(type))
              : change.hidesTypes() && isText(type));
    });
    // Under REPLICA IDENTITY FULL the old row has every column, and then no value is left out.
    change.before.forEachField((name, _) -> {
      int column = names.find(name).column();
      if (column >= 0) {
        doubted.clear(column);
      }
    });
    return doubted.isEmpty() ? null : whyDoubted(columns.get(doubted.nextSetBit(0)), change);
  }

  /** Nulls are too common in such a column to be doubted, so the array itself is. */
  private static boolean isText(SqlType type) {
    return type.kind() == SqlType.Kind.TEXT || type.kind() == SqlType.Kind.VARCHAR;
  }

  private String whyDoubted(Column column, Change change) {
    return ("column \"%s\" %s for a large array or bytea that has not changed: set the table's"
            + " REPLICA IDENTITY to FULL, and take a new snapshot if rows of over 2 kB were updated"
            + " without that. Then %s")
        .formatted(
            column.name(),
            change.hidesTypes() && isText(column.type())
                ? "takes an array, and an update of Debezium's can have null"
                : "is null in what may be an update or a change of the primary key, which Debezium also sends",
            rules.accepting(DecodingRules.ON_NULL_ARRAY));
  }
}
