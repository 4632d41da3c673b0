package io.tidemark.connectors.records;

import io.tidemark.connectors.decoding.ArrayFields;
import io.tidemark.connectors.decoding.BytePairs;
import io.tidemark.types.codec.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One record as a decoder takes it: a key and a value, which lie in one array. A reader fills the
 * same object for record after record. It has no headers, unless the reader's subclass finds some.
 */
public class RawRecord {
  public byte[] bytes = new byte[0];
  public long offset;
  public long timeMillis;
  public int keyStart;

  /** Negative if the record has no key. */
  public int keyLength;

  public int valueStart;

  /** Negative if the record has no value. */
  public int valueLength;

  /** Whether its producer has preferred few bytes to speed, by choosing zstd or gzip. */
  public boolean isTightlyPacked;

  /** Whether the source is known to have accepted the record before. */
  public boolean wasCounted;

  /** See {@link io.tidemark.plan.catalog.Upserts#WHOLE_SINCE_MILLIS}. */
  public long wholeSinceMillis = Long.MIN_VALUE;

  /** The record in the log, if this is a rewritten copy of it. */
  public @Nullable RawRecord original;

  /** The arrays in that record's schema. */
  public @Nullable ArrayFields arrays;

  /** Returns whether the value has these two bytes in a row. */
  public boolean valueHas(int first, int second) {
    return BytePairs.occurs(bytes, valueStart, valueStart + valueLength, first, second);
  }

  /** Returns the record as it is in the log, which alone has headers. */
  public RawRecord inLog() {
    return original == null ? this : original;
  }

  /** Returns a hash of the key's bytes as they are in the log. */
  public int keyHash() {
    return original != null
        ? original.keyHash()
        : (int) Hashing.hash(bytes, keyStart, Math.max(0, keyLength));
  }

  public byte[] copyOfValue() {
    return Arrays.copyOfRange(bytes, valueStart, valueStart + Math.max(0, valueLength));
  }

  /**
   * Returns where its bytes end. The headers' names lie after the value, where a scan finds them.
   */
  public int endOfHeaders() {
    return valueStart + Math.max(0, valueLength);
  }

  /** Returns about how many bytes the headers take. */
  public int headerBytes() {
    return 0;
  }

  /** Returns the value of the last header of a name, or null if there is none. */
  public @Nullable ByteBuffer header(ByteBuffer name) {
    return null;
  }

  /** Returns false, quickly, only if there is no header of a name that has under 64 bytes. */
  public boolean mayHaveHeader(ByteBuffer name) {
    return header(name) != null;
  }

  /** Visits the headers' names and values, and returns false if they are damaged. */
  public boolean forEachHeader(BiConsumer<ByteBuffer, @Nullable ByteBuffer> visitor) {
    return true;
  }
}
