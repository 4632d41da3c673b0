package io.tidemark.gateway.wire;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.tidemark.gateway.admission.Habit;
import io.tidemark.gateway.planning.PlanCache;
import io.tidemark.gateway.session.Prepared;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.Settings;
import io.tidemark.plan.access.SearchPath;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.types.text.Zone;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers one connection's {@linkplain ShortRequest short requests} while its session is at rest.
 * Among thousands of connections, each of a session's objects is a cache miss, so this keeps the
 * little that such a request needs and leaves the rest untouched.
 *
 * <p>The {@link MessageHandler} remains the whole protocol. A short query changes nothing, so
 * whenever anything else happens, the query is given up and its input goes there instead.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class ShortPath implements Poller.Reader, ShortRequest.Context {
  private static final int MAX_INPUT_BYTES = 8 << 10;
  private static final int MAX_KNOWN_STATEMENTS = 16;

  /** After a query that turned out long, so many requests go to the conversation straight away. */
  private static final int SKIPPED_AFTER_LONG = 16;

  private static final Named[] NONE = {};

  /** The settings that a short query depends on. */
  record Profile(
      Actor user,
      SearchPath path,
      Zone zone,
      Duration maxStaleness,
      boolean allowsSkew,
      Duration statementTimeout) {}

  private record Named(String name, Prepared statement) {}

  private final LoopState shared;
  private final Connection connection;
  private final Channel channel;
  private final Session session;
  private final Habit habit;
  private final boolean encrypted;
  private final @Nullable Socket socket;

  /** Is null unless the session is at rest. */
  private @Nullable Profile profile;

  private Named[] known = NONE;
  private int closings;

  /** The unnamed statement, if a short request has replaced the session's. */
  private @Nullable Prepared unnamed;

  private @Nullable ShortQuery running;
  private @Nullable LentSocket lent;
  private boolean polled;

  /** Whether the channel is known to have nothing left to send. */
  private boolean drained;

  private int skipped;
  private long askedNanos;

  ShortPath(LoopState shared, Connection connection, Channel channel, Session session) {
    this.shared = shared;
    this.connection = connection;
    this.channel = channel;
    this.session = session;
    habit = session.confirmations().habit();
    encrypted = Login.isEncrypted(channel);
    socket = shared.poller == null ? null : (Socket) ((UnixChannel) channel).fd();
    channel.closeFuture().addListener(_ -> close());
  }

  /** Takes over from the conversation, which must be at rest. */
  void enter() {
    if (closings != session.statements().closings()) {
      closings = session.statements().closings();
      known = NONE;
    }
    Settings settings = session.variables().current();
    if (settings.readEpoch().isEmpty()) {
      profile =
          shared.share(
              new Profile(
                  session.actor(),
                  settings.searchPath(),
                  settings.zone(),
                  settings.maxStaleness(),
                  settings.allowsSkew(),
                  settings.statementTimeout()));
    }
    setPolled(true);
  }

  /** Brings the session up to date, and returns the input of a query that was under way. */
  byte @Nullable [] leave() {
    takeReplyBack();
    profile = null;
    drained = false;
    if (unnamed != null) {
      Prepared statement = unnamed;
      unnamed = null;
      session.statements().makeRoomFor("");
      session.statements().put("", statement);
    }
    ShortQuery query = running;
    running = null;
    return query == null ? null : query.abandon();
  }

  /** Returns whether the poller reads the socket, and so Netty must not. */
  boolean isPolled() {
    return polled;
  }

  void setPolled(boolean wanted) {
    if (wanted == polled || socket == null || shared.poller == null) {
      return;
    }
    try {
      polled = wanted && socket.isOpen();
      if (polled) {
        shared.poller.add(socket, this);
      } else if (!wanted) {
        shared.poller.remove(socket);
      }
    } catch (IOException _) {
      // The user's limit on watched sockets is reached, or this one has broken.
      polled = false;
    }
  }

  @Override
  public void read(ByteBuf bytes, boolean more) {
    if (more) {
      setPolled(false);
      channel.config().setAutoRead(true);
    }
    if (encrypted) {
      channel.pipeline().fireChannelRead(copyOf(bytes)).fireChannelReadComplete();
    } else if (!offer(bytes)) {
      connection.receive(copyOf(bytes));
    }
  }

  @Override
  public Socket socket() {
    return requireNonNull(socket);
  }

  @Override
  public int touch() {
    return known.length + socket().intValue() + skipped + habit.touch();
  }

  /** Returns whether the input is a short request, which is now under way. */
  boolean offer(ByteBuf bytes) {
    if (profile == null || running != null || bytes.readableBytes() > MAX_INPUT_BYTES) {
      return false;
    }
    if (skipped > 0) {
      skipped--;
      return false;
    }
    byte[] input = ByteBufUtil.getBytes(bytes);
    ShortRequest request;
    try {
      request = ShortRequest.read(Unpooled.wrappedBuffer(input), this);
    } catch (RuntimeException | StackOverflowError _) {
      // The conversation finds the same mistake, and knows what the protocol wants then.
      return false;
    }
    if (request == null) {
      return false;
    }
    askedNanos = shared.services.rounds().pace().count(askedNanos);
    running = new ShortQuery(shared, this, profile, request, input);
    running.start();
    return true;
  }

  @Override
  public PlanCache plans() {
    return shared.services.plans();
  }

  @Override
  public Catalog catalog() {
    return shared.services.cluster().newest().catalog();
  }

  @Override
  public Zone zone() {
    return requireNonNull(profile).zone();
  }

  @Override
  public Outlook outlook(Catalog newest) {
    Profile own = requireNonNull(profile);
    return shared.verdicts.outlook(own.user(), own.path(), own.zone(), newest);
  }

  @Override
  public Prepared statement(String name) {
    if (name.isEmpty()) {
      return unnamed != null ? unnamed : session.statements().get(name);
    }
    for (Named candidate : known) {
      if (candidate.name.equals(name)) {
        return candidate.statement;
      }
    }
    Prepared statement = session.statements().get(name);
    if (known.length < MAX_KNOWN_STATEMENTS) {
      known = Arrays.copyOf(known, known.length + 1);
      known[known.length - 1] = shared.share(new Named(name, statement));
    }
    return statement;
  }

  /** Has the conversation run the query that is under way. */
  void handOver(boolean isLong) {
    skipped = isLong ? SKIPPED_AFTER_LONG : 0;
    connection.drive();
  }

  /** Returns when its latest request came, or 0. */
  long askedNanos() {
    return askedNanos;
  }

  Habit habit() {
    return habit;
  }

  void timeOut() {
    connection.interrupt("statement timeout");
  }

  void answered(@Nullable Prepared parsed) {
    running = null;
    if (parsed != null) {
      unnamed = parsed;
    }
  }

  /**
   * Sends a reply, from a buffer that begins at the address and is used again afterwards.
   *
   * @param elsewhere the sockets on which another thread is about to send, if one is
   */
  void send(ByteBuf replies, long address, int from, int to, @Nullable List<LentSocket> elsewhere) {
    takeReplyBack();
    int sent = 0;
    if (socket != null && !encrypted && socket.isOpen() && isDrained()) {
      LentSocket other = elsewhere == null || profile == null ? null : lentSocket();
      if (other != null && elsewhere != null) {
        other.put(ByteBufUtil.getBytes(replies, from, to - from));
        elsewhere.add(other);
        return;
      }
      try {
        sent = socket.sendAddress(address, from, to);
      } catch (IOException _) {
        // Netty meets the same failure, and closes the channel.
      }
    }
    if (from + sent < to) {
      drained = false;
      channel.writeAndFlush(
          copyOf(replies.slice(from + sent, to - from - sent)), channel.voidPromise());
    }
  }

  private @Nullable LentSocket lentSocket() {
    if (lent == null) {
      lent =
          shared.offloader.lend(
              socket(), () -> shared.services.rounds().execute(this::takeReplyBack));
    }
    return lent;
  }

  private void takeReplyBack() {
    byte[] rest = lent == null ? null : lent.takeBack();
    if (rest != null) {
      drained = false;
      channel.writeAndFlush(Unpooled.wrappedBuffer(rest), channel.voidPromise());
    }
  }

  private boolean isDrained() {
    drained =
        drained || channel.bytesBeforeUnwritable() > channel.config().getWriteBufferHighWaterMark();
    return drained;
  }

  private ByteBuf copyOf(ByteBuf bytes) {
    int length = bytes.readableBytes();
    return channel.alloc().ioBuffer(length).writeBytes(bytes, bytes.readerIndex(), length);
  }

  private void close() {
    profile = null;
    setPolled(false);
    if (lent != null) {
      shared.offloader.close(lent);
      lent = null;
    }
    if (running != null) {
      running.abandon();
      running = null;
    }
  }
}
