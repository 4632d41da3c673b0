package io.tidemark.connectors.kafka;

import io.tidemark.connectors.kafka.batch.OpenBatch;
import io.tidemark.connectors.kafka.batch.RecordCursor;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.records.RewritingDecoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Streams past a record that is too large to hold, and keeps what tells its row: the key, and the
 * header that names the key's schema. That header lies behind the value.
 */
final class OversizedRecord {
  private final InputStream in;
  private final int mostKeptBytes;

  /** How many bytes the record has left. */
  private long left;

  private OversizedRecord(InputStream in, int mostKeptBytes) throws IOException {
    this.in = in;
    this.mostKeptBytes = mostKeptBytes;
    left = ByteUtils.readVarint(in);
  }

  /**
   * Moves past the record that the cursor has peeked at. Returns it without its value, or null if
   * it has no key that fits the cursor's window.
   */
  static @Nullable RecordCursor pass(RecordCursor cursor, OpenBatch batch)
      throws IOException, UnreadableLog {
    InputStream start = new ByteArrayInputStream(cursor.bytes, cursor.at, cursor.end - cursor.at);
    cursor.at = cursor.end;
    batch.remaining--;
    byte[] reduced = new OversizedRecord(batch.restAfter(start), cursor.bytes.length).reduce();
    RecordCursor record = new RecordCursor();
    record.bytes = reduced;
    record.end = reduced.length;
    if (!record.next() || record.keyLength < 0) {
      return null;
    }
    record.offset = cursor.offset;
    record.timeMillis = cursor.timeMillis;
    return record;
  }

  private byte[] reduce() throws IOException {
    in.skipNBytes(counted(1)); // The attributes.
    var _ = number(); // The time.
    var _ = number(); // The offset.
    byte[] key = part(mostKeptBytes);
    var _ = part(0); // The value.
    Header[] headers = {};
    for (long count = number(); count > 0; count--) {
      byte[] name = part(RewritingDecoder.KEY_HEADER.remaining());
      if (name != null && RewritingDecoder.KEY_HEADER.equals(ByteBuffer.wrap(name))) {
        String text = new String(name, StandardCharsets.US_ASCII);
        headers = new Header[] {new RecordHeader(text, part(mostKeptBytes))};
      } else {
        var _ = part(0);
      }
    }
    in.skipNBytes(left);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    DefaultRecord.writeTo(
        new DataOutputStream(out), 0, 0, key == null ? null : ByteBuffer.wrap(key), null, headers);
    return out.toByteArray();
  }

  /** Returns the bytes that follow a length, or null if they are null or more than so many. */
  private byte @Nullable [] part(int mostBytes) throws IOException {
    long length = number();
    if (length >= 0 && length <= mostBytes) {
      return in.readNBytes((int) counted(length));
    }
    in.skipNBytes(counted(Math.max(0, length)));
    return null;
  }

  private long number() throws IOException {
    long number = ByteUtils.readVarlong(in);
    var _ = counted(ByteUtils.sizeOfVarlong(number));
    return number;
  }

  private long counted(long bytes) throws IOException {
    if (bytes > left) {
      throw new IOException("a record is longer than it says");
    }
    left -= bytes;
    return bytes;
  }
}
