package io.tidemark.plan.source;

import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Hashing;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Hashes that match an upsert source's rows with their topic's records. Compaction goes by the
 * partition and the key's bytes, so a record with others does not stand for a row. The low bits are
 * left for the row's version.
 */
public final class KeyPrints {
  private static final long VERSION_BITS = 0xffff;

  private KeyPrints() {}

  /** Returns the print of one of some encoded keys. A row from before release 0.4.0 has no note. */
  public static long of(BytesVector keys, int row, int partition, @Nullable RecordNote note) {
    byte[] parts = new byte[2 * Long.BYTES];
    ByteBuffer.wrap(parts)
        .putLong(Hashing.hash(keys, row))
        .putInt(partition)
        .putInt(note == null ? 0 : note.keyHash());
    return withoutVersion(Hashing.hash(parts, 0, parts.length));
  }

  /** Adds what tells one of some stored values from its key's others. */
  public static long withVersion(long print, BytesVector values, int row) {
    return print | (Hashing.hash(values, row) & VERSION_BITS);
  }

  public static long withoutVersion(long print) {
    return print & ~VERSION_BITS;
  }
}
