package io.tidemark.checker.faults;

import io.tidemark.testkit.Launcher;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The shape of a cluster on this machine. */
public final class Layout {
  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Nodes; three are also coordinators. Default: ${DEFAULT-VALUE}.")
  int nodes = 3;

  @Option(
      names = "--serving",
      paramLabel = "N",
      description = "Serving nodes beside those. Default: ${DEFAULT-VALUE}.")
  int serving;

  @Option(names = "--shards", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int shards = 32;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Each node's budget. Default: ${DEFAULT-VALUE}.")
  String memory = "1g";

  @Option(
      names = "--grouped-from",
      paramLabel = "N",
      description = "The nodes' option of this name. Default: theirs.")
  int groupedFrom;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "All ports lie in P to P + 3 N + 4, for N nodes of all kinds. Default: any free ones.")
  int basePort;

  @Option(
      names = "--next-release",
      paramLabel = "DIR",
      description =
          "Mixes this build with the later one in that folder. The first node keeps this one, the second runs that one, and the others change at each start.")
  @Nullable Path nextRelease;

  /** Returns the build that a node runs at one of its starts. Both count from 0. */
  Launcher build(int node, int start) {
    boolean isNext = node == 1 ? start > 0 : node > 1 && start % 2 == 1;
    return new Launcher(isNext ? nextRelease : null, false);
  }

  int allNodes() {
    return nodes + serving;
  }
}
