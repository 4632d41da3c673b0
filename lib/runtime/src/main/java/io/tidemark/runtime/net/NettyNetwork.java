package io.tidemark.runtime.net;

import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Receivers;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Messages over TCP. A node listens on one port, and opens one connection for each peer and channel
 * that it sends to. A message is encoded on the sender's thread, except for its large byte arrays,
 * which are copied once on each side, on the channel's own threads.
 */
public final class NettyNetwork implements Network, AutoCloseable {
  private static final int ADDRESSES_KEPT = 4;

  private final String protocol;
  private final String clusterId;
  private final CreationGuard guard;
  private final NameGuard names = new NameGuard();
  private final NodeId self;
  private final long run = new SecureRandom().nextLong();
  private final Address advertised;
  private final Sockets sockets;
  private final BusyPeers busyPeers;
  private final MemoryPool unsent;
  private final Receivers receivers = new Receivers();
  private final Map<NodeId, Peer> peers = new ConcurrentHashMap<>();
  private volatile boolean stopping;

  /**
   * Starts listening.
   *
   * @param protocol the version that a peer must have too
   * @param advertised where others reach this node; port 0 stands for the one that it listens on
   * @param tls null for connections that are neither encrypted nor authenticated
   * @throws UncheckedIOException if the port cannot be had
   */
  public NettyNetwork(
      String protocol,
      String clusterId,
      CreationGuard guard,
      NodeId self,
      Address listen,
      Address advertised,
      @Nullable PeerTls tls,
      MemoryPool unsent) {
    this.unsent = unsent;
    sockets = new Sockets(tls);
    this.protocol = protocol;
    this.clusterId = clusterId;
    this.guard = guard;
    this.self = self;
    busyPeers = new BusyPeers(this, sockets);
    var bound =
        sockets
            .server()
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel socket) {
                    if (tls != null) {
                      socket.pipeline().addLast(tls.accept(socket.alloc()));
                    }
                    socket
                        .pipeline()
                        .addLast(
                            Hello.newFrameDecoder(),
                            new HelloHandler(sockets, receivers, NettyNetwork.this::admit));
                  }
                })
            .bind(listen.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      sockets.close();
      throw new UncheckedIOException(
          "cannot listen on " + listen + ": " + bound.cause(), new IOException(bound.cause()));
    }
    int port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
    this.advertised = advertised.port() == 0 ? new Address(advertised.host(), port) : advertised;
    tickNames(bound.channel().eventLoop());
  }

  /** Returns where others reach this node. */
  public Address address() {
    return advertised;
  }

  /** From now on, nodes with empty folders do not join the cluster through this one. */
  public void announceStop() {
    stopping = true;
  }

  /** Reads a channel's new connections on the receiver's own loop, which saves it a hand-over. */
  public void readOn(Channel channel, EventLoop loop) {
    sockets.readOn(channel, loop);
  }

  /** Reads a channel's new connections on the thread that reads another's. */
  public void readWith(Channel channel, Channel other) {
    sockets.readOn(channel, sockets.readerOf(other));
  }

  /** Returns a loop on the thread that reads a channel. A task that throws ends it. */
  public Loop loopReading(Channel channel, Consumer<Throwable> onFailure) {
    EventLoop reader = sockets.readerOf(channel);
    Loop loop = new ReadingLoop(reader, onFailure);
    busyPeers.watchQueue(reader, loop);
    return loop;
  }

  @Override
  public NodeId self() {
    return self;
  }

  @Override
  public void introduce(NodeId node, String address) {
    introduce(node, Address.parse(address));
  }

  @Override
  public void send(NodeId to, Channel channel, Object message) {
    sendToAll(List.of(to), channel, message);
  }

  @Override
  public void sendToAll(Collection<NodeId> nodes, Channel channel, Object message) {
    MessageFrame frame = null;
    for (NodeId to : nodes) {
      Peer peer = peers.get(to);
      if (to.equals(self)) {
        receivers.deliver(self, channel, message);
      } else if (peer != null) {
        frame = frame == null ? new MessageFrame(message) : frame.forAnother();
        peer.link(channel).send(frame);
      }
    }
  }

  @Override
  public boolean isUnreachable(NodeId node, Channel channel) {
    Peer peer = peers.get(node);
    return peer != null && !node.equals(self) && peer.link(channel).isUnreachable();
  }

  @Override
  public boolean isBusy(NodeId node, Channel channel) {
    return busyPeers.isBusy(node, channel);
  }

  /** Connects to a node, so that it hears of this one. */
  public void greet(NodeId node) {
    busyPeers.ask(node, Channel.RAFT);
  }

  @Override
  public boolean isShortOfCpu() {
    return sockets.cpuShortage.exists();
  }

  @Override
  public <M> void listen(
      Channel channel, Class<M> type, Executor executor, BiConsumer<NodeId, M> receiver) {
    receivers.add(channel, type, executor, receiver);
  }

  @Override
  public void close() {
    sockets.close();
  }

  private void tickNames(EventLoop loop) {
    names.tick();
    Sockets.atEndOf(NameGuard.TICK, loop, () -> tickNames(loop));
  }

  private void introduce(NodeId node, Address address) {
    peers.computeIfAbsent(node, _ -> new Peer(node, address)).moveTo(address);
  }

  private boolean admit(Hello hello, io.netty.channel.Channel socket) {
    if (!hello.clusterId().equals(clusterId)) {
      throw new IllegalArgumentException(
          "this node belongs to cluster " + clusterId + ", not " + hello.clusterId());
    }
    if (!hello.protocol().equals(protocol)) {
      throw new IllegalArgumentException(
          "%s has protocol version %s and %s has %s, so their builds cannot work together"
              .formatted(self, protocol, hello.from(), hello.protocol()));
    }
    if (!hello.to().equals(self)) {
      throw new IllegalArgumentException("this node is " + self + ", not " + hello.to());
    }
    CreationGuard.Verdict verdict = guard.admit(hello, socket);
    if (verdict == CreationGuard.Verdict.TOO_EARLY) {
      return false;
    }
    if (verdict == CreationGuard.Verdict.ACCEPTED_WITH_NEWS) {
      peers.values().forEach(Peer::greetAgain);
    }
    names.admit(hello, socket);
    introduce(hello.from(), hello.address());
    return true;
  }

  private final class Peer {
    private final NodeId id;
    private final Map<Channel, Link> links = new ConcurrentHashMap<>();

    /** The last that was heard comes first. It may be hearsay from before the node moved. */
    private List<Address> addresses;

    Peer(NodeId id, Address address) {
      this.id = id;
      addresses = List.of(address);
    }

    Link link(Channel channel) {
      Link link = links.get(channel);
      return link == null ? addLink(channel) : link;
    }

    synchronized void greetAgain() {
      links.values().forEach(Link::greetAgain);
    }

    synchronized void moveTo(Address newAddress) {
      if (!newAddress.equals(addresses.getFirst())) {
        addresses =
            Stream.concat(Stream.of(newAddress), addresses.stream())
                .distinct()
                .limit(ADDRESSES_KEPT)
                .toList();
        links.values().forEach(link -> link.moveTo(addresses));
      }
    }

    private synchronized Link addLink(Channel channel) {
      return links.computeIfAbsent(
          channel,
          _ ->
              new Link(
                  sockets,
                  unsent,
                  () ->
                      new Hello(
                          protocol,
                          clusterId,
                          guard.creation(),
                          stopping,
                          self,
                          run,
                          advertised,
                          id,
                          channel),
                  () -> isBusy(id, channel),
                  addresses));
    }
  }
}
