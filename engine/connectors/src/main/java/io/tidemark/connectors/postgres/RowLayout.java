package io.tidemark.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.plan.progress.TableMarks;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A Relation message of pgoutput, which says how a table's next rows are laid out.
 *
 * @param identity the letter of its replica identity
 * @param types as {@link TableMarks} has them
 * @param identifying the columns that a deleted row has
 */
record RowLayout(
    long oid, byte identity, List<String> names, List<Long> types, BitSet identifying) {
  /** Reads one after its first byte. */
  static RowLayout read(ByteBuffer message) {
    long oid = Integer.toUnsignedLong(message.getInt());
    var _ = text(message);
    var _ = text(message);
    RowLayout layout =
        new RowLayout(oid, message.get(), new ArrayList<>(), new ArrayList<>(), new BitSet());
    for (int left = message.getShort(); left > 0; left--) {
      layout.identifying.set(layout.names.size(), (message.get() & 1) != 0);
      layout.names.add(text(message));
      layout.types.add(message.getLong());
    }
    return layout;
  }

  private static String text(ByteBuffer message) {
    int start = message.position();
    int length = 0;
    while (message.get() != 0) {
      length++;
    }
    return new String(message.array(), message.arrayOffset() + start, length, UTF_8);
  }
}
