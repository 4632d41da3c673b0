package io.tidemark.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One socket to a peer, from its hello to its end. It lives on its {@link Link}'s loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in exceptionCaught or a closed socket.
final class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> {
  /** How a connection ended. */
  enum End {
    UNANSWERED,
    UNREACHABLE,
    REFUSED,
    BROKEN
  }

  /**
   * The kernel would wait ever longer between attempts. A new attempt notices a healed link sooner.
   */
  private static final int CONNECT_TIMEOUT_MILLIS = 900;

  private static final Duration TICK = Duration.ofMillis(250);

  private final Hello hello;
  private final SendQueue outbox;
  private final DirectWriter shortcut;
  private final Predicate<Duration> isSilenceExcused;
  private final BiConsumer<End, String> onEnd;
  private @Nullable ChannelHandlerContext context;
  private @Nullable PeerTls tls;
  private volatile boolean welcomed;
  private boolean ended;
  private volatile boolean awaitingReceipt = true;
  private boolean writing;
  private int silentTicks;

  PeerConnection(
      Hello hello,
      SendQueue outbox,
      Predicate<Duration> isSilenceExcused,
      BiConsumer<End, String> onEnd) {
    this.isSilenceExcused = isSilenceExcused;
    this.hello = hello;
    this.outbox = outbox;
    shortcut = new DirectWriter(outbox);
    this.onEnd = onEnd;
  }

  void open(Sockets sockets, EventLoop loop, InetSocketAddress address) {
    if (ended || address.isUnresolved()) {
      close("unknown host " + address.getHostString());
      return;
    }
    tls = sockets.tls();
    sockets
        .client(loop)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(this)
        .connect(address)
        .addListener(connected -> {
          if (connected.cause() instanceof ConnectTimeoutException timeout) {
            end(End.UNANSWERED, String.valueOf(timeout.getMessage()));
          } else if (!connected.isSuccess()) {
            close(String.valueOf(connected.cause().getMessage()));
          }
        });
  }

  /** Writes waiting messages for as long as the socket takes them. */
  void flush() {
    if (context == null || !welcomed || ended || !shortcut.tryTurn()) {
      return;
    }
    ByteBuf remainder = shortcut.takeRemainder();
    if (remainder != null) {
      write(context, remainder);
    }
    while (!ended && !writing && !outbox.isEmpty()) {
      write(context, outbox.takeChunk(context.alloc()));
    }
    if (!writing) {
      shortcut.endTurn();
    }
  }

  /** From any thread: see {@link DirectWriter#trySend}. */
  boolean trySend(MessageFrame frame) {
    boolean sent = shortcut.trySend(frame);
    if (sent) {
      awaitingReceipt = true;
    }
    return sent;
  }

  /** From any thread. */
  boolean needsFlush() {
    return shortcut.needsLoop();
  }

  void close(String reason) {
    end(welcomed ? End.BROKEN : End.UNREACHABLE, reason);
  }

  /**
   * Ends this connection so that the next one takes over its messages at once. It gives no reason,
   * since nothing has failed.
   */
  void renew() {
    end(End.BROKEN, "");
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.pipeline().addFirst(Hello.newFrameDecoder());
    if (tls != null) {
      context.pipeline().addFirst(tls.connect(context.alloc()));
    }
    context.writeAndFlush(hello.toFrame());
    Sockets.atEndOf(TICK, context.executor(), () -> tick(context));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    awaitingReceipt = false;
    silentTicks = 0;
    if (welcomed) {
      return;
    }
    if (bytes.isReadable()) {
      end(End.REFUSED, bytes.toString(StandardCharsets.UTF_8));
    } else {
      welcomed = true;
      context.pipeline().remove(LengthFieldBasedFrameDecoder.class);
      if (!ended && tls == null && context.channel() instanceof UnixChannel socket) {
        shortcut.open(socket.fd());
      }
      flush();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close("the peer closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!welcomed && cause.getCause() instanceof SSLException refusal) {
      end(End.REFUSED, "the two nodes' credentials differ: " + refusal.getMessage());
    } else {
      close(cause.toString());
    }
  }

  private void write(ChannelHandlerContext context, ByteBuf bytes) {
    awaitingReceipt = true;
    var written = context.writeAndFlush(bytes);
    writing = !written.isSuccess();
    if (writing) {
      written.addListener(_ -> {
        if (written.isSuccess()) {
          // Netty calls this from inside a flush, where another would be put off.
          context
              .executor()
              .execute(() -> {
                writing = false;
                flush();
              });
        } else {
          close(String.valueOf(written.cause()));
        }
      });
    }
  }

  /** Counts ticks rather than time, so that a pause of this process is not blamed on the peer. */
  private void tick(ChannelHandlerContext context) {
    boolean expectsReceipt = awaitingReceipt || writing;
    Duration patience = Traffic.of(hello.channel()).patience;
    long silentMillis = expectsReceipt ? ++silentTicks * TICK.toMillis() : 0;
    boolean isInDoubt =
        2 * silentMillis >= patience.toMillis()
            && !isSilenceExcused.test(Duration.ofMillis(silentMillis));
    if (isInDoubt && silentMillis > patience.toMillis()) {
      close("the peer has read nothing for " + patience.toMillis() + " ms");
    }
    if (!ended) {
      Sockets.atEndOf(TICK, context.executor(), () -> tick(context));
    }
  }

  boolean isWelcomed() {
    return welcomed;
  }

  private void end(End end, String reason) {
    if (!ended) {
      ended = true;
      shortcut.close();
      if (context != null) {
        context.close();
      }
      onEnd.accept(end, reason);
    }
  }
}
