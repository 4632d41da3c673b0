package io.tidemark.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidemark.gateway.admission.Admission;
import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.auth.Security;
import io.tidemark.gateway.auth.WrongPasswords;
import io.tidemark.gateway.planning.PlanCache;
import io.tidemark.gateway.session.QueryBatcher;
import io.tidemark.gateway.session.Services;
import io.tidemark.gateway.session.SourceChecks;
import io.tidemark.gateway.subscribe.Subscriptions;
import io.tidemark.gateway.wire.Connection;
import io.tidemark.gateway.wire.LoopState;
import io.tidemark.gateway.wire.OpenSessions;
import io.tidemark.gateway.wire.Readers;
import io.tidemark.plan.rights.Password;
import io.tidemark.plan.source.FileCopies;
import io.tidemark.query.QueryMemory;
import io.tidemark.runtime.system.SystemClock;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.NodeMemory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.KeyManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Talks to a gateway's connection with no socket. Its answers must be whole messages and never an
 * internal error, nobody may log in without the password, and a session must answer a last Sync.
 */
final class WireTarget {
  private static final FixedCluster CLUSTER = FixedCluster.INSTANCE;
  private static final byte[] STARTUP = untyped("\0\3\0\0user\0tidemark\0\0");
  private static final int MAX_TURNS = 200;
  private static final int MEMORY_BYTES = 16 << 20;
  private static final Security SECURITY = security();

  /** Its thread never runs, so a subscription just waits. */
  private static final Subscriptions SUBSCRIPTIONS =
      new Subscriptions(
          CLUSTER,
          new Capacity(new MemoryPool(MEMORY_BYTES), 1),
          MEMORY_BYTES,
          _ -> null,
          System::nanoTime);

  private WireTarget() {}

  /**
   * Sends a start-up message and then password messages, which {@code |} separates. After a first
   * {@code !} the bytes go as they are.
   */
  static void checkLogin(byte[] input) {
    ByteBuf sent = Unpooled.buffer();
    String text = new String(input, ISO_8859_1);
    if (input[0] == '!') {
      sent.writeBytes(input, 1, input.length - 1);
    } else {
      for (String body : text.split("\\|", -1)) {
        (sent.isReadable() ? sent.writeByte('p') : sent).writeBytes(untyped(body));
      }
    }
    Talk talk = talk(SECURITY, sent);
    Target.expectEqual("logged in", false, talk.answers().contains("R\0\0\0\0"));
  }

  /** Sends messages, which {@code |} separates, each as its type and its body. */
  static void checkSession(byte[] input) {
    ByteBuf sent = Unpooled.buffer().writeBytes(STARTUP);
    String text = new String(input, ISO_8859_1);
    // The first of these ends any COPY.
    for (String message : (text + "|fend\0|S").split("\\|", -1)) {
      if (!message.isEmpty()) {
        sent.writeByte(message.charAt(0)).writeBytes(untyped(message.substring(1)));
      }
    }
    Talk talk = talk(null, sent);
    if (talk.waiting() && !text.toLowerCase(Locale.ROOT).contains("subscribe")) {
      Target.expectEqual("the last answer", 'Z', talk.answers().getLast().charAt(0));
    }
  }

  /**
   * What a connection answered, each message as its type and its body.
   *
   * @param waiting whether it is still open and has nothing left to do
   */
  private record Talk(List<String> answers, boolean waiting) {}

  private static Talk talk(@Nullable Security security, ByteBuf sent) {
    EmbeddedChannel channel =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
          }
        };
    Capacity capacity = new Capacity(new MemoryPool(MEMORY_BYTES), 2).forUser(() -> true);
    channel
        .pipeline()
        .addLast(
            new Connection(
                channel,
                new LoopState(
                    services(channel, capacity),
                    channel.eventLoop(),
                    false,
                    Runnable::run,
                    Readers.NONE),
                new OpenSessions(),
                security))
        .fireChannelActive();
    channel.writeInbound(sent);
    boolean idle = false;
    for (int turn = 0; turn < MAX_TURNS && !idle && channel.isOpen(); turn++) {
      channel.runPendingTasks();
      // What remains scheduled after a second is a time limit.
      long nextNanos = channel.runScheduledPendingTasks();
      idle = !channel.hasPendingTasks() && (nextNanos < 0 || nextNanos > 1_000_000_000);
    }
    ByteBuf received = Unpooled.buffer();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      received.writeBytes(part);
      part.release();
    }
    boolean waiting = idle && channel.isOpen();
    channel.finishAndReleaseAll();
    // This fails unless the session has given back all its memory and its scans.
    capacity.newAccount().set(MEMORY_BYTES);
    capacity.startScan();
    capacity.startScan();
    return new Talk(messages(received), waiting);
  }

  private static Services services(EmbeddedChannel channel, Capacity capacity) {
    EventLoop loop = channel.eventLoop();

    return new Services(
        CLUSTER,
        new QueryBatcher(
            CLUSTER, loop, new Admission(new SystemClock(), CLUSTER::pressure, 1, () -> 0)),
        new PlanCache(loop, NodeMemory.ofProcess(false).planCacheBytes()),
        capacity,
        QueryMemory.DETACHED,
        SUBSCRIPTIONS,
        loop,
        new SourceChecks(_ -> {}, (source, _) -> source, FileCopies.NONE, Runnable::run));
  }

  private static List<String> messages(ByteBuf received) {
    List<String> messages = new ArrayList<>();
    while (received.isReadable()) {
      char type = (char) received.readByte();
      if (messages.isEmpty() && type == 'S') {
        break; // TLS begins.
      }
      // A lone N declines encryption.
      if (!messages.isEmpty() || type != 'N') {
        messages.add(type + received.readString(received.readInt() - Integer.BYTES, ISO_8859_1));
        if (type == 'E' && messages.getLast().contains("\0CXX")) {
          throw new AssertionError(messages.getLast().replace('\0', ' '));
        }
      }
    }
    return messages;
  }

  private static byte[] untyped(String body) {
    return ByteBuffer.allocate(Integer.BYTES + body.length())
        .putInt(Integer.BYTES + body.length())
        .put(body.getBytes(ISO_8859_1))
        .array();
  }

  private static Security security() {
    try {
      // With no certificate, a handshake can only fail.
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(null, null);
      // Its clock leaps, so that no input waits for the wrong passwords of those before it.
      AtomicLong nanos = new AtomicLong();
      return new Security(
          SslContextBuilder.forServer(keys).build(),
          new byte[32],
          Password.hash(UUID.randomUUID().toString()),
          new WrongPasswords(() -> nanos.addAndGet(1_000_000_000)));
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
