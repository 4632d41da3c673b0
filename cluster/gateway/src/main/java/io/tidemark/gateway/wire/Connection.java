package io.tidemark.gateway.wire;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.admission.Lobby;
import io.tidemark.gateway.auth.Security;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.session.Services;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.Waiter;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.plan.rights.SessionOrder;
import io.tidemark.plan.rights.SessionRow;
import io.tidemark.plan.rights.User;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's socket, from its first byte to its end. Input, room for output and the end of a wait
 * all lead to {@link #drive}, which does whatever can be done.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
public final class Connection extends ChannelInboundHandlerAdapter implements Lobby.Guest {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration LINGER = Duration.ofMillis(250);

  /** The objects of a session and its socket, with an ordinary query under way. */
  private static final int CONNECTION_BYTES = 3 << 10;

  private static final int TLS_BYTES = 8 << 10;

  private final Channel channel;

  private final LoopState shared;
  private final Services services;
  private final OpenSessions sessions;
  private final ClientInput in = new ClientInput();
  private final ClientOutput out;
  private final Waiter waiter;
  private @Nullable Login login;
  private Capacity.@Nullable Account memory;
  private int fixedBytes = CONNECTION_BYTES;
  private @Nullable Future<?> startupTimeout;
  private @Nullable MessageHandler conversation;
  private @Nullable ShortPath shortPath;
  private @Nullable Session session;
  private @Nullable IdleWatch idleWatch;
  private long cancelKey;
  private boolean driving;
  private boolean driveAgain;
  private boolean closing;
  private volatile boolean retiring;
  private long outputBytes;

  public Connection(
      Channel channel, LoopState shared, OpenSessions sessions, @Nullable Security security) {
    this.channel = channel;
    this.shared = shared;
    services = shared.services;
    this.sessions = sessions;
    out = new ClientOutput(channel, services.rounds());

    waiter = new Waiter(channel.eventLoop(), services.rounds(), this::drive);
    login = new Login(channel, in, out, services.cluster(), waiter, security);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    startupTimeout =
        channel.eventLoop().schedule(this::close, STARTUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    // Even a connection that says nothing counts against the limits.
    services.capacity().lobby().enter(this);
    drive();
  }

  @Override
  public void giveWay() {
    channel
        .eventLoop()
        .execute(() -> {
          if (login != null && !closing) {
            refuse(
                new SqlException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "too many connections are logging in to this gateway; try again later"));
          }
        });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf input = (ByteBuf) bytes;
    if (shortPath != null && !closing && shortPath.offer(input)) {
      input.release();
    } else {
      receive(input);
    }
  }

  /** Takes input that is no short request. */
  void receive(ByteBuf bytes) {
    if (closing) {
      bytes.release();
      return;
    }
    leaveShortPath();
    in.add(channel.alloc(), bytes);
    if (conversation != null) {
      conversation.inputArrived();
    }
    drive();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      drive();
    } else if (!driving) {
      // Short replies have backed up, so the conversation must take over and wait for room.
      channel.eventLoop().execute(this::drive);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closing = true;
    cancelStartupTimeout();
    if (conversation != null) {
      sessions.remove(cancelKey);
      conversation.close();
      requireNonNull(idleWatch).close();
    }
    in.release();
    out.release();
    services.capacity().lobby().leave(this);
    if (memory != null) {
      memory.clear();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause.getCause() instanceof SSLException)) {
      LOG.warn("Closing the connection from {}", channel.remoteAddress(), cause);
    }
    close();
  }

  void cancel(Runnable afterwards) {
    channel
        .eventLoop()
        .execute(() -> {
          interrupt("user request");
          afterwards.run();
        });
  }

  /** Ends the running statement, if there is one. */
  void interrupt(String reason) {
    if (leaveShortPath()) {
      drive();
    }
    if (conversation != null && !closing) {
      conversation.cancel(reason);
      drive();
    }
  }

  EventLoop loop() {
    return channel.eventLoop();
  }

  /**
   * Carries out an operator's order on the session's loop, and describes the session unless it has
   * ended.
   */
  Optional<SessionRow> carryOut(SessionOrder.Verb verb) {
    if (closing
        || session == null
        || !(channel.remoteAddress() instanceof InetSocketAddress client)) {
      return Optional.empty();
    }
    session.activity().ranShortQuery(requireNonNull(shortPath).askedNanos());
    SessionRow row = session.activity().describe(session, client);
    switch (verb) {
      case LIST, EXPECT_MORE -> {}
      case CANCEL -> interrupt("user request");
      case TERMINATE -> {
        leaveShortPath();
        refuse(
            new SqlException(
                SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command"));
      }
    }
    return Optional.of(row);
  }

  void retire() {
    retiring = true;
    channel.eventLoop().execute(this::drive);
  }

  boolean isRetiring() {
    return retiring;
  }

  void drive() {
    // A write can make room, and so come back here, while a turn is under way.
    driveAgain = true;
    if (driving) {
      return;
    }
    driving = true;
    try {
      while (driveAgain && !closing) {
        driveAgain = false;
        takeTurn();
      }
    } catch (Fatal fatal) {
      refuse(fatal.error());
    } catch (RuntimeException | Error e) {
      refuse(ClientFutures.forClient(e));
    } finally {
      driving = false;
    }
  }

  /** Returns whether a query was under way, whose input is now in the inbox. */
  private boolean leaveShortPath() {
    byte[] input = shortPath == null ? null : shortPath.leave();
    if (input != null) {
      in.add(channel.alloc(), channel.alloc().ioBuffer(input.length).writeBytes(input));
      requireNonNull(conversation).inputArrived();
    }
    return input != null;
  }

  private void takeTurn() {
    leaveShortPath();
    if (login != null) {
      Startup request = login.advance();
      fixedBytes = CONNECTION_BYTES + (Login.isEncrypted(channel) ? TLS_BYTES : 0);
      start(request);
    }
    if (conversation != null) {
      conversation.advance();
      requireNonNull(idleWatch).observe(conversation);
      if (conversation.isTerminated()) {
        close();
      } else if (retiring && conversation.isAtRest()) {
        dismiss();
        return;
      }
    }
    out.flushIfWanted();
    in.releaseIfEmpty();
    chargeMemory();
    boolean wantsInput = !closing && !(login == null ? in.isFull() : in.hasReadAhead());
    if (shortPath != null && !wantsInput) {
      shortPath.setPolled(false);
    } else if (shortPath != null && isAtRest()) {
      shortPath.enter();
    }
    boolean autoRead = wantsInput && (shortPath == null || !shortPath.isPolled());
    if (channel.config().isAutoRead() != autoRead) {
      channel.config().setAutoRead(autoRead);
    }
  }

  private boolean isAtRest() {
    return conversation != null
        && conversation.isAtRest()
        && in.isEmpty()
        && out.isEmpty()
        && channel.isWritable();
  }

  /** Ends the connection if there is no room, since neither buffer can be given up otherwise. */
  private void chargeMemory() {
    if (closing) {
      return;
    }
    if (!channel.isWritable()) {
      long unpaidBytes = channel.bytesBeforeWritable() - out.wideRows.paidBytes();
      outputBytes = Math.max(outputBytes, Math.max(ClientOutput.BACKED_UP_BYTES, unpaidBytes));
    } else if (conversation == null || !conversation.isBusy()) {
      // Not before, so that a slow stream that has got its room is never cut off for lack of it.
      outputBytes = 0;
      out.wideRows.release();
    }
    long bytes = fixedBytes + in.extraBytes() + outputBytes;
    if (memory == null) {
      services.capacity().lobby().charge(this, bytes);
    } else {
      memory.set(bytes);
    }
  }

  private void start(@Nullable Startup request) {
    switch (request) {
      case Startup.Cancel(long key) -> {
        closing = true;
        // Clients wait for this socket to close, so that the cancel cannot hit a later statement.
        sessions.cancel(key, channel::close);
      }
      case Startup.Connect connect -> connect(connect);
      case null, default -> {}
    }
  }

  private void connect(Startup.Connect request) {
    cancelStartupTimeout();
    User user = requireNonNull(login).user();
    Principal principal = Principal.of(user);
    login = null;
    Services own = services.forUser(principal);
    own.capacity().lobby().leave(this);
    memory = own.capacity().newAccount();
    chargeMemory();
    cancelKey = sessions.add(this);
    session = new Session(own, waiter, principal, request.settings().forUser(user));
    session.activity().setClient(Login.addressOf(channel).getHostAddress());
    session.activity().setPid(OpenSessions.pidOf(cancelKey));
    idleWatch = new IdleWatch(session, channel.eventLoop(), this::refuse);
    conversation = new MessageHandler(new Client(session, in, out), channel.eventLoop());
    shortPath = new ShortPath(shared, this, channel, session);
    out.authenticated();
    out.cancelKey(cancelKey);
    conversation.readyForQuery();
  }

  /**
   * Goes on reading for a moment. A statement may be on its way, and closing a socket with unread
   * input resets it, so that the client would not learn that the statement has not run.
   */
  private void dismiss() {
    closing = true;
    out.error(
        "FATAL",
        new SqlException(SqlState.ADMIN_SHUTDOWN, "this gateway is stopping; connect to another"));
    out.flush();
    requireNonNull(shortPath).setPolled(false);
    channel.config().setAutoRead(true);
    channel.eventLoop().schedule(() -> channel.close(), LINGER.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void refuse(SqlException error) {
    out.error("FATAL", conversation == null ? error : conversation.asFatal(error));
    close();
  }

  private void close() {
    closing = true;
    out.flush();
    channel.close();
  }

  private void cancelStartupTimeout() {
    if (startupTimeout != null) {
      startupTimeout.cancel(false);
      startupTimeout = null;
    }
  }
}
