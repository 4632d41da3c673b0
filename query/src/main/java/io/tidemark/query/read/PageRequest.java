package io.tidemark.query.read;

import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.storage.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * Asks any copy of a shard for the next page of a scan.
 *
 * @param fragment an encoded {@link Fragment}
 * @param enough the shard's scan ends once the page has this many rows
 * @param after the last stored key of the previous page, or null at the start
 * @param small whether the page must take no longer than a point read may
 */
public record PageRequest(
    byte[] fragment,
    byte[] bindings,
    KeyRange range,
    long enough,
    byte @Nullable [] after,
    boolean small) {
  /** Reads a request whose kind has been read. */
  public static PageRequest decode(WireReader in) {
    return new PageRequest(
        in.readBytes(),
        in.readBytes(),
        in.readRange(),
        in.readLong(),
        in.readOptionalBytes(),
        in.readBoolean());
  }

  /**
   * Encodes a page.
   *
   * @param lastKey where the next page starts, or null if this one is the last
   */
  public static byte[] answer(byte @Nullable [] lastKey, byte[] rows) {
    return new WireWriter().writeBytes(lastKey).writeBytes(rows).toBytes();
  }

  byte[] encode() {
    return RequestKind.SCAN_PAGE
        .begin()
        .writeBytes(fragment)
        .writeBytes(bindings)
        .writeRange(range)
        .writeLong(enough)
        .writeBytes(after)
        .writeBoolean(small)
        .toBytes();
  }
}
