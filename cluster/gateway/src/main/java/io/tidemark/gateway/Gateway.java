package io.tidemark.gateway;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.tidemark.gateway.admission.Admission;
import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.admission.CostlyCursor;
import io.tidemark.gateway.admission.Planners;
import io.tidemark.gateway.auth.Security;
import io.tidemark.gateway.planning.PlanCache;
import io.tidemark.gateway.session.QueryBatcher;
import io.tidemark.gateway.session.Services;
import io.tidemark.gateway.session.SourceChecks;
import io.tidemark.gateway.subscribe.Subscriptions;
import io.tidemark.gateway.wire.Connection;
import io.tidemark.gateway.wire.LoopState;
import io.tidemark.gateway.wire.OpenSessions;
import io.tidemark.plan.rights.SessionOrder;
import io.tidemark.query.QueryMemory;
import io.tidemark.router.Cluster;
import io.tidemark.runtime.Affinity;
import io.tidemark.runtime.Linux;
import io.tidemark.runtime.system.SystemClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Serves a cluster's SQL over the PostgreSQL protocol. */
public final class Gateway implements AutoCloseable {
  private static final long PLANNER_STACK_BYTES = 16 << 20;

  /** A read that fills its buffer is followed by another, so even the smallest fits a query. */
  private static final int LEAST_READ_BYTES = 1024;

  private static final int MOST_READ_BYTES = 64 << 10;
  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(64 << 10, 128 << 10);

  private static final Duration RETIRING_STEP = Duration.ofMillis(50);
  private static final int LEAST_RETIRED_PER_STEP = 50;

  private final MultiThreadIoEventLoopGroup loops;
  private final Cluster cluster;
  private final Planners background;
  private final ExecutorService readers;
  private final Subscriptions subscriptions;
  private final ChannelFuture listening;
  private final OpenSessions sessions = new OpenSessions();
  private final CompletableFuture<Void> crowded = new CompletableFuture<>();

  private Gateway(
      Cluster cluster,
      InetSocketAddress address,
      GatewayLimits limits,
      @Nullable Security security,
      SourceChecks sourceChecks,
      LongSupplier feedClock) {
    int threads = limits.threads();
    boolean epoll = Epoll.isAvailable();
    ThreadFactory named = new DefaultThreadFactory("gateway");
    loops =
        new MultiThreadIoEventLoopGroup(
            threads,
            (ThreadFactory) task -> named.newThread(Linux.prompt(task)),
            epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    // At least two, so that one enormous statement does not hold up all planning.
    background =
        new Planners(Math.max(2, threads), helpers(Thread.ofPlatform().name("planner-", 1)));
    ThreadFactory reading = helpers(Thread.ofPlatform().name("short-read-", 1));
    readers =
        Executors.newFixedThreadPool(
            Math.max(1, threads * limits.readers().count()),
            task -> reading.newThread(Linux.prompt(task)));
    Map<Executor, LoopState> states = new HashMap<>();
    Map<Executor, Admission> admissions = new HashMap<>();
    Capacity capacity = new Capacity(limits.memory().sessions(), limits.scans());
    subscriptions =
        new Subscriptions(
            cluster,
            capacity,
            limits.memory().sessions().limitBytes() / 2,
            helpers(Thread.ofPlatform().name("subscriptions")),
            feedClock);
    for (EventExecutor executor : loops) {
      EventLoop loop = (EventLoop) executor;
      List<Integer> cpus = Affinity.part(limits.cpus(), states.size(), threads);
      loop.execute(() -> Affinity.confineTo(cpus));
      Admission admission =
          new Admission(
              new SystemClock(),
              cluster::pressure,
              limits.cpuShare() / threads,
              CostlyCursor::takeCpuNanos);
      admissions.put(loop, admission);
      Services services =
          new Services(
              cluster,
              new QueryBatcher(cluster, loop, admission),
              new PlanCache(background, limits.memory().planCacheBytes() / threads),
              capacity,
              QueryMemory.of(limits.memory()),
              subscriptions,
              background,
              sourceChecks);
      var _ = services.rounds().pace().lastingCrowd().thenAccept(crowded::complete);
      states.put(loop, new LoopState(services, loop, epoll, readers, limits.readers()));
    }
    this.cluster = cluster;
    cluster.serve(order -> {
      if (order.verb() == SessionOrder.Verb.EXPECT_MORE) {
        admissions.forEach((loop, admission) -> loop.execute(admission::expectMoreClients));
      }
      return sessions.carryOut(order);
    });
    listening =
        new ServerBootstrap()
            .group(loops)
            .channel(epoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(
                    LEAST_READ_BYTES, LEAST_READ_BYTES, MOST_READ_BYTES))
            .childHandler(new Acceptor(states, sessions, security))
            .bind(address)
            .awaitUninterruptibly();
  }

  /**
   * Starts listening.
   *
   * @param security null for a gateway that asks for no password and offers no TLS
   * @throws UncheckedIOException if the address cannot be bound
   */
  public static Gateway start(
      Cluster cluster,
      InetSocketAddress address,
      GatewayLimits limits,
      @Nullable Security security,
      SourceChecks sourceChecks) {
    return start(cluster, address, limits, security, sourceChecks, System::nanoTime);
  }

  static Gateway start(
      Cluster cluster,
      InetSocketAddress address,
      GatewayLimits limits,
      @Nullable Security security,
      SourceChecks sourceChecks,
      LongSupplier feedClock) {
    Gateway gateway = new Gateway(cluster, address, limits, security, sourceChecks, feedClock);
    if (!gateway.listening.isSuccess()) {
      gateway.close();
      throw new UncheckedIOException(
          "cannot serve SQL on " + address, new IOException(gateway.listening.cause()));
    }
    return gateway;
  }

  /** Returns the loop on which confirmations had best arrive. */
  public EventLoop firstLoop() {
    return (EventLoop) loops.iterator().next();
  }

  /** Returns the loop if there is just one, so that whatever it hears is meant for it. */
  public Optional<EventLoop> onlyLoop() {
    return loops.executorCount() == 1 ? Optional.of(firstLoop()) : Optional.empty();
  }

  /** Runs a brief action once, when a loop has first served thousands of queries a second. */
  public void whenCrowded(Runnable action) {
    var _ = crowded.thenRun(action);
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listening.channel().localAddress();
  }

  /**
   * Takes no more connections, and gives statements and transactions a while to end by themselves.
   */
  public void retire(Duration patience) throws InterruptedException {
    listening.channel().close().awaitUninterruptibly();
    if (sessions.size() > 0) {
      var _ = cluster.signal(new SessionOrder(SessionOrder.Verb.EXPECT_MORE, List.of()));
    }
    long start = System.nanoTime();
    // All at once, their clients' new logins would hold up the other gateways' queries.
    long steps = Math.max(1, patience.dividedBy(RETIRING_STEP) / 2);
    long perStep = Math.max(LEAST_RETIRED_PER_STEP, Math.ceilDiv(sessions.size(), steps));
    do {
      sessions.retire(perStep);
      Thread.sleep(RETIRING_STEP);
    } while (sessions.size() > 0 && System.nanoTime() - start < patience.toNanos());
  }

  /** Closes all connections, which rolls back their transactions. */
  @Override
  public void close() {
    loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    background.close();
    readers.shutdown();
    subscriptions.close();
    cluster.endLease();
  }

  private static ThreadFactory helpers(Thread.Builder.OfPlatform named) {
    ThreadFactory threads = named.stackSize(PLANNER_STACK_BYTES).daemon().factory();
    return body -> threads.newThread(Affinity.unconfined(body));
  }

  private static final class Acceptor extends ChannelInitializer<Channel> {
    private final Map<Executor, LoopState> states;
    private final @Nullable Security security;
    private final OpenSessions sessions;

    Acceptor(Map<Executor, LoopState> states, OpenSessions sessions, @Nullable Security security) {
      this.security = security;
      this.states = states;
      this.sessions = sessions;
    }

    @Override
    protected void initChannel(Channel channel) {
      LoopState shared = requireNonNull(states.get(channel.eventLoop()));
      channel.pipeline().addLast(new Connection(channel, shared, sessions, security));
    }
  }
}
