package io.tidemark.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.NodeId;
import java.nio.charset.StandardCharsets;

/**
 * What opens a connection. The answer is a reason for refusal, or empty. Both go behind a length of
 * two bytes, and the protocol's version comes first, so that any version can refuse any other.
 *
 * @param run is drawn anew by each process
 */
record Hello(
    String protocol,
    String clusterId,
    Creation creation,
    boolean stopping,
    NodeId from,
    long run,
    Address address,
    NodeId to,
    Channel channel) {
  private static final int MAGIC = 0x54444d4b;
  private static final int VERSION = 3;
  private static final int MAX_BYTES = 4096;

  static LengthFieldBasedFrameDecoder newFrameDecoder() {
    return new LengthFieldBasedFrameDecoder(MAX_BYTES, 0, Short.BYTES, 0, Short.BYTES);
  }

  static ByteBuf answer(String refusal) {
    return framed(Unpooled.copiedBuffer(refusal, StandardCharsets.UTF_8));
  }

  /**
   * Throws an {@link IllegalArgumentException} with the reason if it is not this version's hello.
   */
  static Hello read(ByteBuf frame) {
    if (frame.readableBytes() < 2 * Integer.BYTES || frame.readInt() != MAGIC) {
      throw new IllegalArgumentException("this port serves only Tidemark's nodes");
    }
    int version = frame.readInt();
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "this node speaks protocol version " + VERSION + ", not " + version);
    }
    return Codec.decode(ByteBufUtil.getBytes(frame), Hello.class);
  }

  ByteBuf toFrame() {
    return framed(
        Unpooled.buffer().writeInt(MAGIC).writeInt(VERSION).writeBytes(Codec.encode(this)));
  }

  private static ByteBuf framed(ByteBuf body) {
    return Unpooled.wrappedBuffer(Unpooled.copyShort(body.readableBytes()), body);
  }
}
