package io.tidemark.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets one process at a time speak under a node's name. The name passes on only once its holder has
 * hung up or fallen silent, and a process that has lost it never gets it back: its votes and
 * replicas have been given up, as after a restart. Safe from any thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a socket cannot fail in a way that matters.
final class NameGuard {
  static final Duration TICK = Duration.ofSeconds(1);

  /** Every node calls the coordinators twice in this time. */
  static final int SILENT_TICKS = 12;

  private final Map<NodeId, Holder> holders = new HashMap<>();
  private final Set<Long> displacedRuns = new HashSet<>();
  private volatile long ticks;

  private static final class Holder {
    final Hello hello;
    final Set<Channel> sockets = new HashSet<>();
    volatile long heardTick;

    Holder(Hello hello) {
      this.hello = hello;
    }
  }

  /**
   * Ticks are counted rather than time, so that a pause of this process is not taken for silence.
   */
  synchronized void tick() {
    ticks = ticks + 1;
  }

  /**
   * Judges an incoming connection. The name passes only with its first message, since a hello may
   * be a late one from a process that has ended.
   *
   * @throws IllegalArgumentException with the reason, if the name is another process's
   */
  synchronized void admit(Hello hello, Channel socket) {
    Holder rival = rivalOf(hello);
    if (rival != null) {
      throw new IllegalArgumentException(
          ("the process at %s is called %s, but another at %s has that name. Stop one of the two,"
                  + " and restart the other if it is still refused.")
              .formatted(hello.address(), hello.from(), rival.hello.address()));
    }
    socket.pipeline().addLast(new Watch(hello));
  }

  private @Nullable Holder rivalOf(Hello hello) {
    Holder holder = holders.get(hello.from());
    if (holder == null || holder.hello.run() == hello.run()) {
      return null;
    }
    boolean speaks = !holder.sockets.isEmpty() && ticks - holder.heardTick < SILENT_TICKS;
    return speaks || displacedRuns.contains(hello.run()) ? holder : null;
  }

  /** Returns the hello's process as the name's holder, or null if it cannot be that. */
  private synchronized @Nullable Holder hold(Hello hello, Channel socket) {
    if (rivalOf(hello) != null) {
      return null;
    }
    Holder last = holders.get(hello.from());
    Holder holder = last != null && last.hello.run() == hello.run() ? last : new Holder(hello);
    if (last != null && last != holder) {
      displacedRuns.add(last.hello.run());
      List.copyOf(last.sockets).forEach(Channel::close);
    }
    holders.put(hello.from(), holder);
    holder.heardTick = ticks;
    holder.sockets.add(socket);
    socket.closeFuture().addListener(_ -> forget(holder, socket));
    return holder;
  }

  private synchronized void forget(Holder holder, Channel socket) {
    holder.sockets.remove(socket);
  }

  /** Notes what follows a hello as a sign of life. */
  private final class Watch extends ChannelInboundHandlerAdapter {
    private final Hello hello;
    private @Nullable Holder holder;

    Watch(Hello hello) {
      this.hello = hello;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      if (holder == null && context.channel().isOpen()) {
        holder = hold(hello, context.channel());
      }
      if (holder == null) {
        ReferenceCountUtil.release(bytes);
        context.close();
      } else {
        holder.heardTick = ticks;
        context.fireChannelRead(bytes);
      }
    }
  }
}
