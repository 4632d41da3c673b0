package io.tidemark.checker.faults;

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

  int allNodes() {
    return nodes + serving;
  }
}
