package io.tidemark.runtime.net;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.tidemark.runtime.Affinity;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Linux;
import io.tidemark.runtime.codec.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The network's threads and socket options, on epoll where it is available. */
final class Sockets implements AutoCloseable {
  /** Bytes pass through native buffers of this size, which stay in the CPU's cache. */
  static final int CHUNK_BYTES = 256 << 10;

  private final boolean epoll = Epoll.isAvailable();
  private final Map<Traffic, EventLoopGroup> groups = new EnumMap<>(Traffic.class);

  private final List<EventLoopGroup> allGroups = new ArrayList<>();
  private final Map<Channel, EventLoop> readers = new ConcurrentHashMap<>();
  private final @Nullable PeerTls tls;
  final CpuShortage cpuShortage = new CpuShortage();

  Sockets(@Nullable PeerTls tls) {
    this.tls = tls;
    for (Traffic traffic : Traffic.values()) {
      String name = "net-" + traffic.name().toLowerCase(Locale.ROOT);
      UnaryOperator<Runnable> scheduling =
          switch (traffic) {
            case QUERY -> Linux::urgent;
            case CONTROL -> Linux::prompt;
            case BULK -> UnaryOperator.identity();
          };
      groups.put(traffic, newGroup(name, traffic.threads, scheduling));
    }
    // Connections can come before their role starts, so its thread is chosen here.
    EventLoop coordinator = newGroup("coordinator", 1, Linux::prompt).next();
    readOn(Channel.COORDINATOR, coordinator);
    readOn(Channel.RAFT, coordinator);
    EventLoop worker = newGroup("worker", 1, Linux::prompt).next();
    readOn(Channel.WORKER, worker);
    if (Traffic.BULK.threads == 1) {
      readOn(Channel.DATA, worker);
    }
  }

  /** Each thread starts with its first task. */
  private EventLoopGroup newGroup(String name, int size, UnaryOperator<Runnable> scheduling) {
    ThreadFactory threads =
        task -> {
          Runnable body = scheduling.apply(task);
          var thread =
              new FastThreadLocalThread(null, Affinity.unconfined(body), name, Codec.STACK_BYTES);
          thread.setDaemon(true);
          return thread;
        };
    allGroups.add(
        new MultiThreadIoEventLoopGroup(
            size, threads, epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()));
    return allGroups.getLast();
  }

  /** Returns what encrypts every connection, or null if they are plain. */
  @Nullable PeerTls tls() {
    return tls;
  }

  /** Runs a task when the period next ends, so that all connections' timers share one wake-up. */
  static void atEndOf(Duration period, EventExecutor loop, Runnable task) {
    long nanos = period.toNanos();
    var _ =
        loop.schedule(task, nanos - Math.floorMod(System.nanoTime(), nanos), TimeUnit.NANOSECONDS);
  }

  /** Has connections that are accepted from now on read on a loop of the receiver's own. */
  void readOn(Channel channel, EventLoop loop) {
    readers.put(channel, loop);
  }

  EventLoop readerOf(Channel channel) {
    EventLoop own = readers.get(channel);
    return own == null || own.isShuttingDown() ? nextLoop(Traffic.of(channel)) : own;
  }

  EventLoop nextLoop(Traffic traffic) {
    return requireNonNull(groups.get(traffic)).next();
  }

  Bootstrap client(EventLoop loop) {
    return new Bootstrap()
        .group(loop)
        .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
        .disableResolver()
        .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.SO_KEEPALIVE, true);
  }

  ServerBootstrap server() {
    return new ServerBootstrap()
        .group(nextLoop(Traffic.CONTROL))
        .channel(epoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
        .childOption(
            ChannelOption.RECVBUF_ALLOCATOR,
            new AdaptiveRecvByteBufAllocator(1024, 4096, CHUNK_BYTES))
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true);
  }

  @Override
  public void close() {
    allGroups.stream()
        .map(group -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS))
        .toList()
        .forEach(done -> done.awaitUninterruptibly(2, TimeUnit.SECONDS));
  }
}
