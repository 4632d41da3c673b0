package io.tidemark.protocol;

import java.util.List;

/** A run of {@link BackupBlocks} in an object. */
public record BackupExtent(String object, int offset, int length, int checksum) {
  /** Describes a part of an object's contents. */
  public static BackupExtent of(String object, byte[] contents, int offset, int length) {
    return new BackupExtent(
        object, offset, length, BackupBlocks.checksum(contents, offset, length));
  }

  public int end() {
    return offset + length;
  }

  /** Fails unless this part of the object's contents is intact. */
  public void check(byte[] contents) {
    BackupBlocks.check(object, contents, offset, length, checksum);
  }

  /** Checks and unpacks its blocks, given the object's bytes from some offset on. */
  public List<byte[]> blocksIn(byte[] bytes, int firstOffset) {
    return BackupBlocks.unpack(object, bytes, offset - firstOffset, length, checksum);
  }
}
