package io.tidemark.server.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An HTTP server that answers one request for each connection. All its state belongs to its one
 * event loop, and each request is handled on a virtual thread.
 */
final class HttpListener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpListener.class);
  private static final int MAX_WAITING = 128;
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int SILENCE_SECONDS = 10;

  /** Makes the reply to a request. It may block. */
  interface Handler {
    HttpReply replyTo(HttpRequest request) throws IOException;
  }

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
  private final @Nullable SSLContext tls;
  private final Handler handler;

  /**
   * The connections that wait for their client to send or to read, oldest first. A newcomer
   * displaces the oldest, so idle connections never keep a probe out.
   */
  private final SequencedSet<Channel> waiting = new LinkedHashSet<>();

  HttpListener(InetSocketAddress address, @Nullable SSLContext tls, Handler handler) {
    this.tls = tls;
    this.handler = handler;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accept(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new UncheckedIOException(
          "cannot serve HTTP on " + address + ": " + bound.cause().getMessage(),
          new IOException(bound.cause()));
    }
  }

  @Override
  public void close() {
    var _ = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private void accept(Channel channel) {
    waitFor(channel);
    var _ = channel.closeFuture().addListener(_ -> waiting.remove(channel));
    if (tls != null) {
      SSLEngine engine = tls.createSSLEngine();
      engine.setUseClientMode(false);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(SILENCE_SECONDS),
            new HttpServerCodec(),
            new HttpObjectAggregator(MAX_BODY_BYTES),
            new OneRequest());
  }

  private void waitFor(Channel channel) {
    if (waiting.add(channel) && waiting.size() > MAX_WAITING) {
      var _ = waiting.removeFirst().close();
    }
  }

  private HttpReply replyTo(HttpRequest request) {
    try {
      return handler.replyTo(request);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not answer {} {}", request.method(), request.path(), e);
      return HttpReply.text(HTTP_INTERNAL_ERROR, "the node's log says what went wrong");
    }
  }

  private void send(Channel channel, HttpReply reply) {
    if (!channel.isActive()) {
      return;
    }
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(reply.status()),
            Unpooled.wrappedBuffer(reply.body()));
    response
        .headers()
        .set("Content-Type", reply.type())
        .set("Content-Length", reply.body().length)
        .set(
            "Content-Security-Policy",
            "default-src 'self'; frame-ancestors 'none'; form-action 'none'")
        .set("X-Content-Type-Options", "nosniff")
        .set("Cache-Control", "no-store")
        .set("Connection", "close");
    waitFor(channel);
    var _ = channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  private final class OneRequest extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final CompletableFuture<Boolean> abandoned = new CompletableFuture<>();
    private boolean received;

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
      if (received) {
        return;
      }
      received = true;
      Channel channel = context.channel();
      if (message.decoderResult().isFailure()) {
        send(channel, HttpReply.text(HTTP_BAD_REQUEST, "this is not a valid HTTP request"));
        return;
      }
      waiting.remove(channel);
      channel.pipeline().remove(ReadTimeoutHandler.class);
      HttpRequest request =
          new HttpRequest(
              message.method().name(),
              new QueryStringDecoder(message.uri()).rawPath(),
              message.headers().get("Host", ""),
              message.headers().get("Authorization", ""),
              message.content().toString(UTF_8),
              abandoned);
      Thread.startVirtualThread(() -> {
        HttpReply reply = replyTo(request);
        loop.execute(() -> send(channel, reply));
      });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      abandoned.complete(true);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
