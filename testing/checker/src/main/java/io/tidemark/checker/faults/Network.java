package io.tidemark.checker.faults;

import io.tidemark.checker.history.Clock;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Carries all traffic between nodes, so that it can be held in either direction. It needs no
 * privileges. Unlike a packet filter it can cut one direction of a connection and keep the other.
 */
final class Network implements AutoCloseable {
  /** The bytes that one node sends to another, on all connections between them. */
  record Link(int from, int to) {}

  /** Holds bytes on these links: until it is removed, or for a time if that is above 0. */
  record Obstacle(Predicate<Link> links, long delayMillis) {}

  private record Circuit(Link link, Socket caller, Socket callee) {}

  private final Supplier<List<Long>> pids;
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Set<Obstacle> obstacles = ConcurrentHashMap.newKeySet();
  private final Set<Circuit> circuits = ConcurrentHashMap.newKeySet();

  Network(Supplier<List<Long>> pids) {
    this.pids = pids;
  }

  /** Passes connections to a node's advertised port on to the one that it listens on. */
  void forward(int node, int advertisedPort, int port) throws IOException {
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

  void add(Obstacle obstacle) {
    obstacles.add(obstacle);
  }

  /** What was held then arrives late, or is lost with its connections. */
  void remove(Obstacle obstacle, boolean loseHeldBytes) {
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

  @Override
  public void close() {
    listeners.forEach(Network::closeQuietly);
    circuits.forEach(this::hangUp);
    obstacles.clear();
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
      OutputStream out = target.getOutputStream();
      byte[] buffer = new byte[256 * 1024];
      for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
        awaitPassage(link);
        out.write(buffer, 0, length);
      }
    } catch (IOException broken) {
      // Passed on below, like an orderly end.
    }
    awaitPassage(link);
    hangUp(circuit);
  }

  private void awaitPassage(Link link) {
    long arrived = Clock.now();
    while (obstacles.stream()
        .anyMatch(o ->
            o.links().test(link)
                && (o.delayMillis() == 0 || Clock.now() < arrived + o.delayMillis() * 1000))) {
      Clock.sleepMillis(5);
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
