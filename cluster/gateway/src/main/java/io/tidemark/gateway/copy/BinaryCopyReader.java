package io.tidemark.gateway.copy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.gateway.format.BinaryFormat;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.nio.charset.StandardCharsets;

/** Reads the data of COPY FROM in PostgreSQL's binary format. */
public final class BinaryCopyReader implements CopyInput {
  static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);

  /** Stands in place of a row's count of fields, after the last row. */
  static final int TRAILER = -1;

  private static final int NULL_LENGTH = -1;
  private static final int FIXED_HEADER_BYTES = SIGNATURE.length + 2 * Integer.BYTES;

  private final CopiedRows rows;
  private final CopiedRows.Fields fields = (_, type, into) -> readField(type, into);

  /** What has come of the header or the next row. */
  private final ByteBuf data = Unpooled.buffer();

  private boolean sawHeader;
  private boolean sawTrailer;

  public BinaryCopyReader(CopiedRows rows) {
    this.rows = rows;
  }

  @Override
  public void read(byte[] chunk) {
    data.discardReadBytes().writeBytes(chunk);
    sawHeader = sawHeader || readHeader();
    while (sawHeader && hasWholeRow()) {
      data.skipBytes(Short.BYTES);
      try {
        rows.add(fields);
      } catch (SqlException e) {
        throw failure(e.state(), e.getMessage());
      }
      rows.flushIfFull();
    }
  }

  /** As in PostgreSQL, the trailer may be left out. */
  @Override
  public void finish() {
    if (!sawHeader || data.isReadable()) {
      throw malformed("the data ends inside " + (sawHeader ? "a row" : "its header"));
    }
    rows.flush();
  }

  private boolean readHeader() {
    int known = Math.min(data.readableBytes(), SIGNATURE.length);
    if (!data.slice(0, known).equals(Unpooled.wrappedBuffer(SIGNATURE, 0, known))) {
      throw malformed("COPY file signature not recognized; is the data text or CSV?");
    }
    if (!data.isReadable(FIXED_HEADER_BYTES)) {
      return false;
    }
    // The upper half of the flags is for what a reader must understand.
    int extension = data.getInt(SIGNATURE.length + Integer.BYTES);
    if (data.getShort(SIGNATURE.length) != 0 || extension < 0) {
      throw malformed("invalid COPY file header");
    }
    if (!has((long) FIXED_HEADER_BYTES + extension)) {
      return false;
    }
    data.skipBytes(FIXED_HEADER_BYTES + extension);
    return true;
  }

  private boolean hasWholeRow() {
    if (!sawTrailer && has(Short.BYTES) && data.getShort(data.readerIndex()) == TRAILER) {
      sawTrailer = true;
      data.skipBytes(Short.BYTES);
    }
    if (sawTrailer && data.isReadable()) {
      throw malformed("data follows the end marker");
    }
    if (!has(Short.BYTES)) {
      return false;
    }
    int count = data.getShort(data.readerIndex());
    if (count != rows.width()) {
      throw malformed("row field count is %d, expected %d".formatted(count, rows.width()));
    }
    long size = Short.BYTES;
    for (int i = 0; i < count; i++) {
      if (!has(size + Integer.BYTES)) {
        return false;
      }
      int length = data.getInt(data.readerIndex() + (int) size);
      if (length < NULL_LENGTH) {
        throw malformed("invalid field size");
      }
      size += (long) Integer.BYTES + Math.max(0, length);
    }
    return has(size);
  }

  private boolean has(long bytes) {
    if (bytes > CopyReader.MAX_LINE_BYTES) {
      throw failure(SqlState.PROGRAM_LIMIT_EXCEEDED, "row exceeds 16 MiB");
    }
    return bytes <= data.readableBytes();
  }

  private void readField(SqlType type, Vector into) {
    int length = data.readInt();
    if (length == NULL_LENGTH) {
      into.addNull();
    } else {
      BinaryFormat.read(type, data.readSlice(length), into);
    }
  }

  private SqlException malformed(String message) {
    return failure(SqlState.BAD_COPY_FILE_FORMAT, message);
  }

  private SqlException failure(SqlState state, String message) {
    return new SqlException(state, rows.located(message, rows.count() + 1));
  }
}
