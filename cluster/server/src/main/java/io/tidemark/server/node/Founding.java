package io.tidemark.server.node;

import io.tidemark.consensus.ReplicatedLogs;
import io.tidemark.runtime.net.Creation;
import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a coordinator one of a new cluster's first. An empty folder may also be a lost disk, so it
 * can first ask the other coordinators. See journal/one-command-for-a-node.md.
 */
final class Founding {
  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);
  private static final Duration BETWEEN_GREETINGS = Duration.ofMillis(100);

  /** In this many, any worker that is left of a cluster has called. */
  private static final int LEAST_GREETINGS = 10;

  private static final int GREETINGS_PER_WARNING = 100;

  private Founding() {}

  static void format(SystemPlatform platform, NodeConfig config) {
    ReplicatedLogs.create(platform.disk(), List.copyOf(config.coordinators().keySet()));
    long random = platform.newRandom().nextLong();
    platform.recordCreation(
        known -> known.foundedBy(config.name(), config.coordinators().keySet(), random));
  }

  /** Formats a folder without a log, once all coordinators have shown that no cluster exists. */
  static void formatUnlessClusterExists(SystemPlatform platform, NodeConfig config)
      throws InterruptedException {
    Set<NodeId> founders = config.coordinators().keySet();
    config.coordinators().forEach(platform.network()::introduce);
    for (int greetings = 1; ; greetings++) {
      founders.forEach(platform.network()::greet);
      Thread.sleep(BETWEEN_GREETINGS);
      Map<NodeId, Creation> known = platform.creations();
      List<NodeId> witnesses =
          known.entrySet().stream()
              .filter(each -> each.getValue().leavesNoPlaceFor(config.name(), founders))
              .map(Map.Entry::getKey)
              .toList();
      if (!witnesses.isEmpty()) {
        LOG.info(
            "The nodes {} know the cluster, so {} joins it and creates none",
            witnesses,
            config.name());
        return;
      }
      List<NodeId> silent = founders.stream().filter(node -> !known.containsKey(node)).toList();
      if (silent.isEmpty() && greetings >= LEAST_GREETINGS) {
        format(platform, config);
        return;
      }
      if (greetings % GREETINGS_PER_WARNING == 0) {
        LOG.warn(
            "{} waits for the coordinators {} to say whether the cluster exists",
            config.name(),
            silent);
      }
    }
  }
}
