package io.tidemark.runtime.net;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reassembles {@link MessageFrame}s, copying each byte once: into the array that the receiver gets.
 */
final class FrameReader {
  private final UnaryOperator<byte[]> sharing;
  private final BiConsumer<byte[], List<byte[]>> receiver;
  private final List<byte[]> attachments = new ArrayList<>();
  private int header;
  private int headerBytes;
  private byte @Nullable [] part;
  private int filled;

  /** The receiver gets each message's body and attachments. It must not keep the list. */
  FrameReader(UnaryOperator<byte[]> sharing, BiConsumer<byte[], List<byte[]>> receiver) {
    this.sharing = sharing;
    this.receiver = receiver;
  }

  void read(ByteBuf in) {
    while (in.isReadable()) {
      if (part == null) {
        readHeaderByte(in);
      } else {
        fill(part, in);
      }
    }
  }

  private void readHeaderByte(ByteBuf in) {
    header = header << Byte.SIZE | in.readUnsignedByte();
    if (++headerBytes == Integer.BYTES) {
      part = new byte[header < 0 ? ~header : header];
      headerBytes = 0;
      filled = 0;
    }
  }

  private void fill(byte[] bytes, ByteBuf in) {
    int length = Math.min(in.readableBytes(), bytes.length - filled);
    in.readBytes(bytes, filled, length);
    filled += length;
    if (filled < bytes.length) {
      return;
    }
    part = null;
    if (header < 0) {
      receiver.accept(bytes, attachments);
      attachments.clear();
    } else {
      attachments.add(sharing.apply(bytes));
    }
  }
}
