package io.tidemark.gateway.session;

import io.netty.channel.EventLoop;
import io.tidemark.client.Cluster;
import io.tidemark.client.Snapshot;
import io.tidemark.gateway.admission.Turns;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Has all queries that one event loop reads in a round confirmed together. It belongs to that loop.
 *
 * <p>Waking a thread for one query costs more than the query does, and leaves it with cold caches.
 * So a loop with many busy clients looks at its sockets only once in each period.
 */
public final class ConfirmationBatches {
  private static final long PERIOD_NANOS = 1_000_000;

  /** With fewer clients, each may be waiting for its answer to send the next query. */
  private static final int CROWD_SESSIONS = 64;

  /** Below 2,000 queries a second, a period would gather too few to be worth the delay. */
  private static final long CROWD_GAP_NANOS = 500_000;

  private static final int QUERIES_PER_ESTIMATE = 256;

  private final Cluster cluster;
  private final EventLoop loop;
  private final Turns turns;
  private @Nullable Batch gathering;
  private int sessions;
  private int counted;
  private long countedSinceNanos = System.nanoTime();
  private boolean dense;

  public ConfirmationBatches(Cluster cluster, EventLoop loop, Turns turns) {
    this.cluster = cluster;
    this.loop = loop;
    this.turns = turns;
  }

  void sessionOpened() {
    sessions++;
  }

  void sessionClosed() {
    sessions--;
  }

  /** Works as {@link Cluster#confirm} does, and calls back on the loop. */
  void confirm(Cluster.Confirmation callback) {
    if (gathering == null) {
      gathering = new Batch();
      // Tasks run once the loop has read all sockets that were ready.
      loop.execute(gathering::submit);
    }
    gathering.callbacks.add(callback);
  }

  private void count(int queries, long nowNanos) {
    counted += queries;
    long elapsedNanos = nowNanos - countedSinceNanos;
    if (counted >= QUERIES_PER_ESTIMATE || elapsedNanos > QUERIES_PER_ESTIMATE * CROWD_GAP_NANOS) {
      dense = elapsedNanos < counted * CROWD_GAP_NANOS;
      counted = 0;
      countedSinceNanos = nowNanos;
    }
  }

  private final class Batch implements Cluster.Confirmation {
    final List<Cluster.Confirmation> callbacks = new ArrayList<>();
    private long submittedNanos;

    void submit() {
      gathering = null;
      submittedNanos = System.nanoTime();
      count(callbacks.size(), submittedNanos);
      cluster.confirm(loop, this);
    }

    @Override
    public void confirmed(Snapshot snapshot) {
      callbacks.forEach(callback -> callback.confirmed(snapshot));
      if (dense && sessions >= CROWD_SESSIONS && turns.isIdle()) {
        LockSupport.parkNanos(submittedNanos + PERIOD_NANOS - System.nanoTime());
      }
    }

    @Override
    public void failed(SqlException cause) {
      callbacks.forEach(callback -> callback.failed(cause));
    }
  }
}
