package io.tidemark.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Receivers;
import io.tidemark.runtime.message.SharedParts;
import java.io.IOException;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads an accepted connection's messages, and sends back a byte now and then to show that it does.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in exceptionCaught or a closed socket.
final class InboundConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);

  private final Hello hello;
  private final FrameReader frames;
  private boolean receiptDue;

  InboundConnection(Hello hello, Receivers receivers) {
    this.hello = hello;
    frames =
        new FrameReader(
            sharingOn(hello.channel()),
            (body, attachments) ->
                receivers.deliver(hello.from(), hello.channel(), body, attachments));
  }

  /** Only the channels that carry catalogs share, and their receivers change no array. */
  static UnaryOperator<byte[]> sharingOn(Channel channel) {
    return channel == Channel.GATEWAY || channel == Channel.CONFIRMED || channel == Channel.WORKER
        ? SharedParts::share
        : UnaryOperator.identity();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    frames.read(bytes);
    if (!receiptDue) {
      receiptDue = true;
      Sockets.atEndOf(
          Traffic.of(hello.channel()).receiptDelay(),
          context.executor(),
          () -> sendReceipt(context));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.error("Closing the {} connection from {}", hello.channel(), hello.from(), cause);
    }
    context.close();
  }

  private void sendReceipt(ChannelHandlerContext context) {
    receiptDue = false;
    context.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
    if (Traffic.of(hello.channel()) == Traffic.QUERY
        && context.channel().config() instanceof EpollSocketChannelConfig socket) {
      // Nothing else flows back, so Linux would acknowledge each message with a packet of its own.
      socket.setTcpQuickAck(false);
    }
  }
}
