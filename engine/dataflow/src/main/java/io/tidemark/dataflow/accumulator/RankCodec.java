package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Values as byte strings that decode exactly, and of which the smallest is the best. */
final class RankCodec {
  private final RowFormat format;
  private final boolean maximum;
  private final BytesVector winners = new BytesVector();

  RankCodec(SqlType type, boolean maximum) {
    format = new RowFormat(List.of(type), List.of(0));
    this.maximum = maximum;
  }

  /** Returns whether a slice ranks before a value, which any slice does before none. */
  static boolean beats(byte[] data, int start, int length, byte @Nullable [] value) {
    return value == null
        || Arrays.compareUnsigned(data, start, start + length, value, 0, value.length) < 0;
  }

  BytesVector encode(Selection rows, Vector argument) {
    return orient(format.encodeWhole(new Vector[] {argument}, rows.rows, rows.count));
  }

  /** Fills a vector with each group's winner, or NULL if it has none. */
  void decode(int groupCount, IntFunction<byte @Nullable []> winnerOf, Vector out) {
    winners.clear();
    for (int group = 0; group < groupCount; group++) {
      byte[] winner = winnerOf.apply(group);
      if (winner == null) {
        winners.addNull();
      } else {
        winners.add(winner);
      }
    }
    Vector decoded = format.decodeWhole(orient(winners), null, groupCount)[0];
    out.clear();
    for (int group = 0; group < groupCount; group++) {
      out.addFrom(decoded, group);
    }
  }

  private BytesVector orient(BytesVector strings) {
    if (maximum) {
      for (int i = 0; i < strings.used; i++) {
        strings.data[i] = (byte) ~strings.data[i];
      }
    }
    return strings;
  }
}
