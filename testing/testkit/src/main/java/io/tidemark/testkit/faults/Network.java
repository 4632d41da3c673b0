package io.tidemark.testkit.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Carries all traffic between nodes, so that it can be held or slowed in either direction. It needs
 * no privileges. Unlike a packet filter it can cut one direction of a connection and keep the
 * other.
 */
public final class Network implements AutoCloseable {
  /** The bytes that one node sends to another, on all connections between them. */
  public record Link(int from, int to) {
    public boolean touches(int node) {
      return from == node || to == node;
    }
  }

  /** Holds bytes on these links: until it is removed, or for a time if that is above 0. */
  public record Obstacle(Predicate<Link> links, long delayMillis) {}

  /**
   * How well a link carries each of its connections. Unlike an obstacle's delay, its latency does
   * not hold the sender back.
   *
   * @param loss the share of writes that arrive only after TCP's pauses
   * @param bytesPerSecond 0 for any number
   */
  record Quality(Duration latency, double loss, long bytesPerSecond) {
    static final Quality PERFECT = new Quality(Duration.ZERO, 0, 0);

    /** TCP sends a lost packet again after 0.2 s, and then twice as late each time. */
    Duration drawDelay() {
      long lostMillis = 0;
      while (lostMillis < 3000 && ThreadLocalRandom.current().nextDouble() < loss) {
        lostMillis = 2 * lostMillis + 200;
      }
      return latency.plusMillis(lostMillis);
    }
  }

  private record Impairment(Predicate<Link> links, Quality quality) {}

  private static final int NARROW_WRITE_BYTES = 16 << 10;

  private record Circuit(Link link, Socket caller, Socket callee) {}

  private final Supplier<List<Long>> pids;
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Set<Obstacle> obstacles = ConcurrentHashMap.newKeySet();
  private final List<Impairment> impairments = new CopyOnWriteArrayList<>();
  private final Set<Circuit> circuits = ConcurrentHashMap.newKeySet();

  /** Takes what gives the nodes' processes, by their numbers. Nobody else gets through. */
  public Network(Supplier<List<Long>> pids) {
    this.pids = pids;
  }

  /** Passes connections to a node's advertised port on to the one that it listens on. */
  public void forward(int node, int advertisedPort, int port) throws IOException {
    ServerSocket listener = new ServerSocket(advertisedPort, 100, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    spawn(() -> {
      try {
        while (true) {
          Socket caller = listener.accept();
          spawn(() -> connect(caller, node, port));
        }
      } catch (IOException closed) {
        // The run is over.
      }
    });
  }

  public void add(Obstacle obstacle) {
    obstacles.add(obstacle);
  }

  /** What was held then arrives late, or is lost with its connections. */
  public void remove(Obstacle obstacle, boolean loseHeldBytes) {
    for (Circuit circuit : circuits) {
      Link link = circuit.link();
      if (loseHeldBytes
          && (obstacle.links().test(link)
              || obstacle.links().test(new Link(link.to(), link.from())))) {
        hangUp(circuit);
      }
    }
    obstacles.remove(obstacle);
  }

  /** Returns what makes the links perfect again. */
  Runnable impair(Predicate<Link> links, Quality quality) {
    Impairment impairment = new Impairment(links, quality);
    impairments.add(impairment);
    return () -> impairments.remove(impairment);
  }

  @Override
  public void close() {
    listeners.forEach(Network::closeQuietly);
    circuits.forEach(this::hangUp);
    obstacles.clear();
    impairments.clear();
  }

  private void connect(Socket caller, int node, int port) {
    try (caller;
        Socket callee = new Socket(InetAddress.getLoopbackAddress(), port)) {
      OptionalInt from = SocketOwners.callerOf(caller, pids.get());
      if (from.isPresent()) {
        Circuit circuit = new Circuit(new Link(from.getAsInt(), node), caller, callee);
        circuits.add(circuit);
        spawn(() -> pump(circuit, callee, caller, new Link(node, from.getAsInt())));
        pump(circuit, caller, callee, circuit.link());
      }
    } catch (IOException down) {
      // The caller learns of it from its closed connection.
    }
  }

  private void pump(Circuit circuit, Socket source, Socket target, Link link) {
    try {
      target.setTcpNoDelay(true);
      InputStream in = source.getInputStream();
      DelayLine out = new DelayLine(target.getOutputStream());
      byte[] buffer = new byte[256 * 1024];
      for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
        awaitPassage(link);
        carry(buffer, length, link, out);
      }
      out.drain();
    } catch (IOException broken) {
      // Passed on below, like an orderly end.
    }
    awaitPassage(link);
    hangUp(circuit);
  }

  private void carry(byte[] buffer, int length, Link link, DelayLine out) throws IOException {
    for (int sent = 0; sent < length; ) {
      Quality quality = qualityOf(link);
      boolean narrow = quality.bytesPerSecond() > 0;
      int part = narrow ? Math.min(length - sent, NARROW_WRITE_BYTES) : length - sent;
      if (narrow) {
        sleepUninterruptibly(Duration.ofSeconds(part).dividedBy(quality.bytesPerSecond()));
      }
      out.write(buffer, sent, part, quality.drawDelay());
      sent += part;
    }
  }

  private Quality qualityOf(Link link) {
    for (Impairment impairment : impairments) {
      if (impairment.links().test(link)) {
        return impairment.quality();
      }
    }
    return Quality.PERFECT;
  }

  private void awaitPassage(Link link) {
    long arrivedNanos = System.nanoTime();
    while (obstacles.stream()
        .anyMatch(o ->
            o.links().test(link)
                && (o.delayMillis() == 0
                    || System.nanoTime() - arrivedNanos < o.delayMillis() * 1_000_000))) {
      sleepUninterruptibly(Duration.ofMillis(5));
    }
  }

  private void hangUp(Circuit circuit) {
    circuits.remove(circuit);
    closeQuietly(circuit.caller());
    closeQuietly(circuit.callee());
  }

  private static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      // It is of no further use either way.
    }
  }

  private static void spawn(Runnable task) {
    Thread.ofPlatform().daemon().start(task);
  }
}
