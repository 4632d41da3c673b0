package io.tidemark.query.read;

import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.storage.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * Asks a worker for the next page of a scan. The page starts in the first of some shards, and goes
 * on through the others for as long as it has room and the worker has them.
 *
 * @param fragment an encoded {@link Fragment}
 * @param after the last stored key that has been read in the first shard, or null at its start
 * @param fixedSize whether the result depends on where pages end, so that their time must not
 */
public record PageRequest(
    byte[] fragment,
    byte[] bindings,
    KeyRange range,
    int[] shards,
    byte @Nullable [] after,
    boolean fixedSize) {
  /** Reads a request whose kind has been read. */
  public static PageRequest decode(WireReader in) {
    return new PageRequest(
        in.readBytes(),
        in.readBytes(),
        in.readRange(),
        in.readInts(),
        in.readOptionalBytes(),
        in.readBoolean());
  }

  /**
   * Encodes a page.
   *
   * @param finished how many of the shards have been read to their end
   * @param lastKey the last that has been read in the shard after those, if any
   */
  public static byte[] answer(int finished, byte @Nullable [] lastKey, byte[] rows) {
    return new WireWriter().writeLong(finished).writeBytes(lastKey).writeBytes(rows).toBytes();
  }

  byte[] encode() {
    return RequestKind.SCAN_PAGE
        .begin()
        .writeBytes(fragment)
        .writeBytes(bindings)
        .writeRange(range)
        .writeInts(shards)
        .writeBytes(after)
        .writeBoolean(fixedSize)
        .toBytes();
  }
}
