package io.tidemark.bench.marrowgate;

import io.tidemark.testkit.faults.Agents;
import io.tidemark.testkit.faults.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** What a local cluster needs from its start, so that its disks and links can be made slow. */
public final class Harness implements AutoCloseable {
  /** Of a node's ten ports, the second is for other nodes, and the seventh is free. */
  private static final int RELAY_OFFSET = 5;

  /** Relays cost CPU time and latency, so a run has only as much as its faults need. */
  public enum Reach {
    NOTHING,
    DISKS,
    DISKS_AND_LINKS
  }

  private final Agents agents;
  private final Network network;
  private final String javaOption;

  Harness(Reach reach, Path folder, List<Integer> firstPorts) {
    agents = new Agents(folder);
    network =
        new Network(() ->
            IntStream.range(0, firstPorts.size())
                .mapToObj(i -> agents.pid("node" + (i + 1)))
                .toList());
    boolean relays = reach == Reach.DISKS_AND_LINKS;
    javaOption = agents.javaOption(relays ? RELAY_OFFSET : 0);
    try {
      for (int node = 0; relays && node < firstPorts.size(); node++) {
        int port = firstPorts.get(node) + 1;
        network.forward(node, port + RELAY_OFFSET, port);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Agents agents() {
    return agents;
  }

  public Network network() {
    return network;
  }

  String javaOption() {
    return javaOption;
  }

  @Override
  public void close() {
    network.close();
  }
}
