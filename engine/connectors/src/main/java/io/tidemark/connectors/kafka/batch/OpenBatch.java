package io.tidemark.connectors.kafka.batch;

import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A batch that is being decompressed piece by piece, so that its unpacked size costs no memory. One
 * thread uses it at a time.
 */
public final class OpenBatch implements AutoCloseable {
  private static final byte[] NONE = new byte[0];

  /** How many records have not been passed yet. */
  public int remaining;

  /** How often another batch has been refused memory since this one was last read. */
  int refusals;

  private final BufferSupplier buffers;
  private final FetchBudget.Account account;
  private long grantedBytes;
  private final InputStream in;

  /** Bytes that were unpacked and put back. */
  private byte[] unread = NONE;

  /** Takes over some bytes of an account, and gives them back once it is closed. */
  OpenBatch(
      DefaultRecordBatch batch,
      @Nullable StoredRecords stored,
      BufferSupplier buffers,
      FetchBudget.Account account,
      long grantedBytes) {
    this.account = account;
    this.grantedBytes = grantedBytes;
    this.buffers = buffers;
    remaining = batch.countOrNull();
    try {
      in = stored == null ? batch.recordInputStream(buffers) : stored.opener().get();
    } catch (RuntimeException e) {
      account.giveBack(grantedBytes);
      throw e;
    }
  }

  boolean hasGrant() {
    return grantedBytes > 0;
  }

  /** Fills the array from an index on, and returns where the bytes end. */
  public int fill(byte[] bytes, int from) throws IOException {
    System.arraycopy(unread, 0, bytes, from, unread.length);
    int end = from + unread.length;
    unread = NONE;
    return end + in.readNBytes(bytes, end, bytes.length - end);
  }

  /** Returns null unless its next records are stored by column, and none has been unpacked. */
  public StoredRun.@Nullable Columns columns() {
    return unread.length == 0 && in instanceof StoredRun.Columns columns ? columns : null;
  }

  /** Makes the next {@link #fill} begin with these bytes. */
  public void putBack(byte[] bytes, int from, int end) {
    unread = Arrays.copyOfRange(bytes, from, end);
  }

  /**
   * Returns a stream of some unpacked bytes, and then of all that follow the last {@link #fill}.
   */
  public InputStream restAfter(InputStream unpacked) {
    return new SequenceInputStream(unpacked, in);
  }

  public void skip(long count) throws IOException {
    in.skipNBytes(count);
  }

  /** Closes it, and returns its decompressor's buffers for use with another batch. */
  public BufferSupplier recycle() {
    close();
    return buffers;
  }

  @Override
  public void close() {
    account.giveBack(grantedBytes);
    grantedBytes = 0;
    try {
      in.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
