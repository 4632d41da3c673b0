package io.tidemark.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.tidemark.runtime.Receivers;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks an accepted connection's {@link Hello}, and moves it to the threads of its channel. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in exceptionCaught or a closed socket.
final class HelloHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(HelloHandler.class);
  private static final long HELLO_TIMEOUT_SECONDS = 10;

  private final Sockets sockets;
  private final Receivers receivers;
  private final BiPredicate<Hello, Channel> admission;

  /**
   * The admission refuses by throwing an {@link IllegalArgumentException} with its reason, or
   * returns false if it cannot tell yet.
   */
  HelloHandler(Sockets sockets, Receivers receivers, BiPredicate<Hello, Channel> admission) {
    this.sockets = sockets;
    this.receivers = receivers;
    this.admission = admission;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context
        .executor()
        .schedule(
            () -> {
              if (!context.isRemoved()) {
                context.close();
              }
            },
            HELLO_TIMEOUT_SECONDS,
            TimeUnit.SECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    Hello hello;
    try {
      hello = Hello.read(frame);
      if (!admission.test(hello, context.channel())) {
        context.close();
        return;
      }
    } catch (IllegalArgumentException refusal) {
      LOG.warn(
          "Refusing a connection from {}: {}",
          context.channel().remoteAddress(),
          refusal.getMessage());
      context
          .writeAndFlush(Hello.answer(String.valueOf(refusal.getMessage())))
          .addListener(ChannelFutureListener.CLOSE);
      return;
    }
    var socket = context.channel();
    socket.pipeline().remove(this).remove(LengthFieldBasedFrameDecoder.class);
    socket.pipeline().addLast(new InboundConnection(hello, receivers));
    // The peer sends nothing before the answer, so no bytes are in flight during the move.
    socket
        .deregister()
        .addListener(_ ->
            sockets
                .readerOf(hello.channel())
                .register(socket)
                .addListener(_ -> socket.writeAndFlush(Hello.answer(""))));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause.getCause() instanceof SSLException) {
      LOG.warn(
          "Refusing a connection from {}: it lacks this cluster's credentials",
          context.channel().remoteAddress());
    }
    LOG.debug("No hello from {}", context.channel().remoteAddress(), cause);
    context.close();
  }
}
