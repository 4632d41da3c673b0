package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceType;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that drives one {@link TopicLink}. Between steps it sleeps on the link's sockets. */
final class LinkThread {
  private static final Logger LOG = LoggerFactory.getLogger(LinkThread.class);
  private static final Duration PAUSE_AFTER_BUG = Duration.ofSeconds(1);

  private final TopicLink link;
  private volatile boolean stopped;

  LinkThread(TopicLink link) {
    this.link = link;
  }

  /** Repeats the step, which polls the link, until {@link #stop}. */
  void start(String name, SourceType.Surroundings surroundings, Runnable step) {
    // A thread inherits its starter's priority, and a lane's is low.
    surroundings
        .starterLoop()
        .execute(() -> Thread.ofPlatform().name(name).daemon().start(() -> run(step)));
  }

  /** Closes the link soon. Safe from any thread. */
  void stop() {
    stopped = true;
    link.brokers().wakeUp();
  }

  private void run(Runnable step) {
    try (link) {
      while (!stopped) {
        try {
          step.run();
        } catch (RuntimeException e) {
          LOG.error("Cannot talk to the brokers of topic {}", link.topic(), e);
          LockSupport.parkNanos(PAUSE_AFTER_BUG.toNanos());
        }
      }
    }
  }
}
