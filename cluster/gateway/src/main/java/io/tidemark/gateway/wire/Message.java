package io.tidemark.gateway.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Utf8;
import java.nio.charset.StandardCharsets;

/** The fields of one message from a client. It is valid until more input arrives. */
record Message(ByteBuf body) {
  static final char BIND = 'B';
  static final char CLOSE = 'C';
  static final char COPY_DATA = 'd';
  static final char COPY_DONE = 'c';
  static final char COPY_FAIL = 'f';
  static final char DESCRIBE = 'D';
  static final char EXECUTE = 'E';
  static final char FLUSH = 'H';
  static final char FUNCTION_CALL = 'F';
  static final char PARSE = 'P';
  static final char PASSWORD = 'p';
  static final char QUERY = 'Q';
  static final char SYNC = 'S';
  static final char TERMINATE = 'X';

  static SqlException violation(String what) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, what);
  }

  byte int8() {
    return require(Byte.BYTES).readByte();
  }

  /** Reads whether a Describe or Close is about a portal, and not a prepared statement. */
  boolean namesPortal() {
    byte kind = int8();
    if (kind != 'P' && kind != 'S') {
      throw violation("invalid message subtype " + kind);
    }
    return kind == 'P';
  }

  int uint16() {
    return require(Short.BYTES).readUnsignedShort();
  }

  int int32() {
    return require(Integer.BYTES).readInt();
  }

  ByteBuf slice(int length) {
    return require(length).readSlice(length);
  }

  byte[] bytes(int length) {
    byte[] bytes = ByteBufUtil.getBytes(require(length), body.readerIndex(), length);
    body.skipBytes(length);
    return bytes;
  }

  byte[] rest() {
    return bytes(body.readableBytes());
  }

  String string() {
    if (body.isReadable() && body.getByte(body.readerIndex()) == 0) {
      // Most names of portals and statements are empty.
      body.skipBytes(1);
      return "";
    }
    int length = body.bytesBefore((byte) 0);
    if (length < 0) {
      throw violation("invalid string in message");
    }
    int start = body.readerIndex();
    String text = body.toString(start, length, StandardCharsets.UTF_8);
    // Decoding puts this character in place of what it cannot read.
    if (text.indexOf('\ufffd') >= 0) {
      Utf8.check(ByteBufUtil.getBytes(body, start, length), 0, length);
    }
    body.skipBytes(length + 1);
    return text;
  }

  void end() {
    if (body.isReadable()) {
      throw violation("invalid message format");
    }
  }

  private ByteBuf require(int length) {
    if (length < 0 || length > body.readableBytes()) {
      throw violation("insufficient data left in message");
    }
    return body;
  }
}
