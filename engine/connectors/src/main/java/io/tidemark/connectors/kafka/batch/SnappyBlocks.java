package io.tidemark.connectors.kafka.batch;

import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Tells what unpacking a snappy batch takes. Its library unpacks a block at a time. Java's producer
 * makes blocks of 32 kB, but those of librdkafka and Go make the whole batch one.
 */
final class SnappyBlocks {
  /** "\202SNAPPY\0", which two version numbers and then blocks with their lengths follow. */
  private static final long FRAMED = 0x82534e41_50505900L;

  private static final int HEADER_BYTES = 16;

  private SnappyBlocks() {}

  /** Returns the memory that the largest block takes, packed and unpacked. Other codecs take 0. */
  static long heapBytes(DefaultRecordBatch batch) {
    if (batch.compressionType() != CompressionType.SNAPPY) {
      return 0;
    }
    ByteBuffer bytes = ByteBuffer.allocate(batch.sizeInBytes());
    batch.writeTo(bytes);
    bytes.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    if (bytes.remaining() < HEADER_BYTES || bytes.getLong(bytes.position()) != FRAMED) {
      return ofBlock(bytes, bytes.remaining());
    }
    long most = 0;
    for (long at = (long) bytes.position() + HEADER_BYTES; at + Integer.BYTES < bytes.limit(); ) {
      long length = Integer.toUnsignedLong(bytes.position((int) at).getInt());
      // Streams may follow each other, each with its header.
      boolean isHeader = length == FRAMED >>> Integer.SIZE;
      most = isHeader ? most : Math.max(most, ofBlock(bytes, length));
      at += isHeader ? HEADER_BYTES : Integer.BYTES + length;
    }
    return most;
  }

  /** A block starts with its unpacked length. The library grows its copy of one by doubling. */
  private static long ofBlock(ByteBuffer block, long packedBytes) {
    return 2 * packedBytes + Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(block));
  }
}
