package io.tidemark.gateway.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.gateway.format.RowSize;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.text.Zone;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the replies to short queries into one buffer. It belongs to one thread. */
class ReplyWriter extends MessageWriter {
  /** A longer reply needs flow control, which only a connection's own {@link ClientOutput} has. */
  static final int MAX_REPLY_BYTES = 32 << 10;

  static final int BUFFER_BYTES = 4 * MAX_REPLY_BYTES;

  final ByteBuffer memory = ByteBuffer.allocateDirect(BUFFER_BYTES);

  /** Where the reply that is being written begins. */
  int start;

  private @Nullable List<Column> describedColumns;
  private @Nullable FormatCodes describedFormats;
  private byte[] description = {};

  ReplyWriter() {
    out = Unpooled.wrappedBuffer(memory).clear();
  }

  @Override
  ByteBuf newBuffer() {
    throw new InvariantViolation("the one buffer is never given away");
  }

  @Override
  void flushSoon() {}

  /** Begins a reply. Whatever a query that broke off has left must not reach the next client. */
  private void beginReply() {
    complete = start;
  }

  /** Goes on with a reply that was withdrawn. */
  void resume(byte[] written) {
    beginReply();
    repeat(written);
  }

  /** Begins the reply to a request, with what answers its Parse and its Bind. */
  void acknowledge(ShortRequest request) {
    beginReply();
    if (request.parsed() != null) {
      signal(Signal.PARSE_COMPLETE);
    }
    if (request.bound()) {
      signal(Signal.BIND_COMPLETE);
    }
  }

  /** Most clients ask for it with each query, and a joint run's queries have the same. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  void rowDescription(@Nullable List<Column> columns, FormatCodes formats) {
    if (columns == describedColumns && formats.equals(describedFormats)) {
      repeat(description);
    } else {
      description = record(() -> super.rowDescription(columns, formats));
      describedColumns = columns;
      describedFormats = formats;
    }
  }

  /** Overflows as the buffer would, but before the work of encoding. */
  @Override
  void dataRow(List<Column> columns, FormatCodes formats, Zone zone, Batch batch, int row) {
    var _ = Objects.checkIndex(RowSize.estimate(columns, batch, row), BUFFER_BYTES);
    super.dataRow(columns, formats, zone, batch, row);
  }

  /** Returns the length of the reply that is being written. */
  int length() {
    return complete - start;
  }

  /** Takes back the reply that is being written. */
  byte[] withdraw() {
    byte[] written = ByteBufUtil.getBytes(out, start, length());
    complete = start;
    return written;
  }
}
