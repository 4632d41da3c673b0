package io.tidemark.connectors.kafka.client;

import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.kafka.batch.FetchBudget;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;

/**
 * Deals a node's {@linkplain TopicLink links} to threads, by their brokers and login. A thread ends
 * with its last link. Safe from any thread.
 */
public final class LinkThreads {
  /** What links do. */
  public enum Job {
    /** One thread can ask about all topics in one request. */
    MONITOR("kafka-monitor", 1),
    /** Checking and copying what busy topics bring may take several cores. */
    FETCH("kafka-fetch", Runtime.getRuntime().availableProcessors());

    private final String threadName;
    private final int mostThreads;

    Job(String threadName, int mostThreads) {
      this.threadName = threadName;
      this.mostThreads = mostThreads;
    }
  }

  private record Use(Job job, List<Node> seeds, Map<String, Object> login) {}

  /** The number of links of each thread. */
  private final Map<Use, Map<LinkThread, Integer>> threads = new HashMap<>();

  static LinkThreads of(SourceType.Surroundings node) {
    return node.budget(LinkThreads.class, _ -> new LinkThreads());
  }

  /** Returns the thread for one more link, which has to {@link #leave} it. */
  synchronized LinkThread join(TopicAddress address, Job job, SourceType.Surroundings node) {
    Map<LinkThread, Integer> links =
        threads.computeIfAbsent(
            new Use(job, address.seeds(), address.login().clientSettings()),
            _ -> new LinkedHashMap<>());
    LinkThread thread =
        links.size() < job.mostThreads
            ? start(address, job, node)
            : Collections.min(links.entrySet(), Map.Entry.comparingByValue()).getKey();
    links.merge(thread, 1, Integer::sum);
    return thread;
  }

  synchronized void leave(LinkThread thread) {
    for (Map<LinkThread, Integer> links : threads.values()) {
      links.computeIfPresent(thread, (_, count) -> count - 1);
      if (links.remove(thread, 0)) {
        thread.stop();
      }
    }
    threads.values().removeIf(Map::isEmpty);
  }

  private static LinkThread start(TopicAddress address, Job job, SourceType.Surroundings node) {
    LinkThread thread =
        new LinkThread(
            new Connections(
                FetchBudget.of(node).receiveBuffers,
                new Addresses(task -> node.blockingLoop().execute(task)),
                address.login()),
            node.clock());
    // A thread inherits its starter's priority, and a lane's is low.
    node.starterLoop()
        .execute(() -> Thread.ofPlatform().name(job.threadName).daemon().start(thread));
    return thread;
  }
}
