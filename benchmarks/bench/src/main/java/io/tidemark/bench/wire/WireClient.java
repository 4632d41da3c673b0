package io.tidemark.bench.wire;

import static java.util.Objects.requireNonNull;

import com.ongres.scram.common.exception.ScramException;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.runtime.Linux;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One connection, with one request at a time. It belongs to its event loop. */
public final class WireClient extends ByteToMessageDecoder {
  /** Stands for the SQLSTATE of a request whose connection broke. */
  public static final String CONNECTION_LOST = "08006";

  private static final String DISMISSED = "57P01";
  private static final int HEADER_BYTES = 5;
  private static final int PROBE_SECONDS = 5;

  /** Takes the outcome of a request. */
  public interface Reply {
    /**
     * Is called once.
     *
     * @param error a SQLSTATE and a message, or null if all went well
     */
    void done(@Nullable String error);
  }

  private final Gateway gateway;
  private @Nullable Channel channel;
  private @Nullable Login login;
  private @Nullable Reply reply;
  private @Nullable List<String> rows;
  private @Nullable String error;
  private boolean dismissed;

  public WireClient(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Returns loops for clients. With epoll, their timers are exact to microseconds. */
  public static EventLoopGroup newLoops(int threads) {
    ThreadFactory named = new DefaultThreadFactory("queries");
    return new MultiThreadIoEventLoopGroup(
        threads,
        (ThreadFactory) task -> named.newThread(Linux.prompt(task)),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** Connects and logs in. */
  public void open(EventLoop loop, Reply opened) {
    reply = opened;
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            // A killed server sends its reset once. If that is lost, only a probe finds out.
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(EpollChannelOption.TCP_KEEPIDLE, Epoll.isAvailable() ? PROBE_SECONDS : null)
            .handler(this)
            .connect(gateway.host(), gateway.port());
    channel = connecting.channel();
    var _ =
        connecting.addListener(outcome -> {
          if (outcome.isSuccess()) {
            login = new Login(connecting.channel());
          } else {
            lose(outcome.cause().toString());
          }
        });
  }

  public Gateway gateway() {
    return gateway;
  }

  public boolean isOpen() {
    return channel != null && channel.isActive() && !dismissed;
  }

  /**
   * Sends messages that end in one ReadyForQuery.
   *
   * @param rowsInto takes each row as its values with {@code |} between; null to drop the rows
   */
  public void send(Consumer<ByteBuf> request, @Nullable List<String> rowsInto, Reply onReply) {
    Channel open = requireNonNull(channel);
    reply = onReply;
    rows = rowsInto;
    error = null;
    ByteBuf out = open.alloc().ioBuffer();
    request.accept(out);
    var _ = open.writeAndFlush(out, open.voidPromise());
  }

  public void close() {
    var _ = requireNonNull(channel).close();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
      throws ScramException {
    requireNonNull(login).readTlsAnswer(in);
    while (in.readableBytes() >= HEADER_BYTES
        && in.readableBytes() > in.getInt(in.readerIndex() + 1)) {
      byte type = in.readByte();
      ByteBuf body = in.readSlice(in.readInt() - Integer.BYTES);
      if (type == 'D' && rows != null) {
        rows.add(row(body));
      } else if (type == 'E') {
        error = errorField(body, 'C') + " " + errorField(body, 'M');
        if (error.startsWith(DISMISSED)) {
          dismissed = true;
          close();
          finish();
        }
      } else if (type == 'Z') {
        finish();
      } else if (type == 'R') {
        login.authenticate(body);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    lose("the connection was closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
    lose(cause.toString());
  }

  private void lose(String reason) {
    error = error != null ? error : CONNECTION_LOST + " " + reason;
    finish();
  }

  private void finish() {
    Reply waiting = reply;
    reply = null;
    if (waiting != null) {
      waiting.done(error);
    }
  }

  private static String row(ByteBuf body) {
    List<String> values = new ArrayList<>();
    for (int count = body.readShort(); count > 0; count--) {
      int length = body.readInt();
      values.add(length < 0 ? "NULL" : body.readString(length, StandardCharsets.UTF_8));
    }
    return String.join("|", values);
  }

  private static String errorField(ByteBuf body, char code) {
    return Stream.of(body.toString(StandardCharsets.UTF_8).split("\0", -1))
        .filter(field -> !field.isEmpty() && field.charAt(0) == code)
        .map(field -> field.substring(1))
        .findFirst()
        .orElse("");
  }
}
