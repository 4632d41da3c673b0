package io.tidemark.runtime.net;

import io.netty.buffer.ByteBuf;
import io.tidemark.runtime.message.MessageCodec;
import java.util.ArrayList;
import java.util.List;

/**
 * A message on its way out. On the wire it is its large byte arrays and then the rest of it, each
 * part behind its length. The last part's length is complemented.
 */
final class MessageFrame {
  private final List<byte[]> parts;
  private final long sizeBytes;
  private int part;
  private int offset = -1;

  MessageFrame(Object message) {
    parts = new ArrayList<>(2);
    byte[] body = MessageCodec.encode(message, parts);
    parts.add(body);
    long size = 0;
    for (byte[] bytes : parts) {
      size += Integer.BYTES + bytes.length;
    }
    sizeBytes = size;
  }

  private MessageFrame(List<byte[]> parts, long sizeBytes) {
    this.parts = parts;
    this.sizeBytes = sizeBytes;
  }

  /** Returns a frame with the same bytes, for another connection. */
  MessageFrame forAnother() {
    return new MessageFrame(parts, sizeBytes);
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** Writes as many of the next bytes as fit, and returns whether those were the last. */
  boolean writeTo(ByteBuf out) {
    for (; part < parts.size(); part++, offset = -1) {
      byte[] bytes = parts.get(part);
      if (offset < 0) {
        if (out.writableBytes() < Integer.BYTES) {
          return false;
        }
        out.writeInt(part == parts.size() - 1 ? ~bytes.length : bytes.length);
        offset = 0;
      }
      int length = Math.min(out.writableBytes(), bytes.length - offset);
      out.writeBytes(bytes, offset, length);
      offset += length;
      if (offset < bytes.length) {
        return false;
      }
    }
    return true;
  }

  /** Starts again from the first byte, for a new connection. */
  void rewind() {
    part = 0;
    offset = -1;
  }
}
