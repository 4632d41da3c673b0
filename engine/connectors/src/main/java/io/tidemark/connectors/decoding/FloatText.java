package io.tidemark.connectors.decoding;

import io.tidemark.types.SqlType.Kind;
import java.math.BigDecimal;
import tools.jackson.core.JsonGenerator;

/**
 * Spells a float of 32 bits. The shortest text of a large one ends in zeros that are not its
 * digits, and a wider column would keep those.
 */
public final class FloatText {
  /** Up to here, the shortest text of a whole float is exact. */
  private static final float EXACT_UP_TO = 1 << Float.PRECISION;

  private FloatText() {}

  /** Writes a float for a kind of column. */
  public static void write(float value, Kind column, JsonGenerator json) {
    if (isWider(column) && Float.isFinite(value) && Math.abs(value) > EXACT_UP_TO) {
      json.writeNumber(new BigDecimal(value).toBigInteger());
    } else {
      json.writeNumber(value);
    }
  }

  /**
   * Returns the kind for which a key's float is spelled. Rows are stored under its shortest text.
   */
  public static Kind kindInKey(Kind column) {
    return isWider(column) ? Kind.REAL : column;
  }

  private static boolean isWider(Kind column) {
    return switch (column) {
      case INTEGER, BIGINT, DOUBLE, NUMERIC -> true;
      default -> false;
    };
  }
}
