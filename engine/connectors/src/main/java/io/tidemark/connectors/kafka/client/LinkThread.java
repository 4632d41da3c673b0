package io.tidemark.connectors.kafka.client;

import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that drives the {@linkplain TopicLink links} of many topics on the same brokers. It
 * steps a link only when that is due or woken, and sleeps on all their sockets in between.
 */
final class LinkThread implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(LinkThread.class);
  private static final long PAUSE_AFTER_BUG_NANOS = Duration.ofSeconds(1).toNanos();

  final Connections connections;
  final SharedQuestions questions;
  private final Clock clock;
  private final Queue<TopicLink> woken = new ConcurrentLinkedQueue<>();

  /** When each link's next step is due. */
  private final Map<TopicLink, Long> dueNanos = new LinkedHashMap<>();

  private volatile boolean stopped;

  LinkThread(Connections connections, Clock clock) {
    this.connections = connections;
    this.clock = clock;
    questions = new SharedQuestions(connections);
  }

  /** Has a link take a step once the thread is awake. Safe from any thread. */
  void schedule(TopicLink link) {
    woken.add(link);
  }

  /** Ends the thread soon, with all its connections. Safe from any thread. */
  void stop() {
    stopped = true;
    connections.wakeUp();
  }

  @Override
  public void run() {
    try (connections) {
      while (!stopped) {
        try {
          long sleepNanos = stepLinks();
          if (questions.send()) {
            sleepNanos = Math.min(sleepNanos, TopicLink.RETRY_NANOS);
          }
          connections.poll(woken.isEmpty() ? sleepNanos : 0);
        } catch (RuntimeException e) {
          LOG.error("Cannot talk to Kafka's brokers", e);
          LockSupport.parkNanos(PAUSE_AFTER_BUG_NANOS);
        }
      }
    }
  }

  /** Returns how soon the next step is due. */
  private long stepLinks() {
    long nowNanos = clock.nanos();
    for (TopicLink link = woken.poll(); link != null; link = woken.poll()) {
      dueNanos.put(link, nowNanos);
    }
    long soonestNanos = PAUSE_AFTER_BUG_NANOS;
    for (var links = dueNanos.entrySet().iterator(); links.hasNext(); ) {
      Map.Entry<TopicLink, Long> link = links.next();
      if (link.getValue() - nowNanos <= 0) {
        OptionalLong next = step(link.getKey());
        if (next.isEmpty()) {
          links.remove();
          continue;
        }
        link.setValue(next.getAsLong());
      }
      soonestNanos = Math.min(soonestNanos, link.getValue() - nowNanos);
    }
    return soonestNanos - (clock.nanos() - nowNanos);
  }

  private OptionalLong step(TopicLink link) {
    try {
      return link.step();
    } catch (RuntimeException e) {
      LOG.error("Cannot talk to the brokers of topic {}", link.topic(), e);
      return OptionalLong.of(clock.nanos() + PAUSE_AFTER_BUG_NANOS);
    }
  }
}
