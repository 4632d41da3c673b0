package io.tidemark.gateway.session;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.tidemark.client.Cluster;
import io.tidemark.client.Snapshot;
import io.tidemark.gateway.admission.Turns;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the sessions of one event loop forward together, because waking a thread, here or at the
 * other end of a socket, costs more than a query does. All queries that the loop has read share one
 * confirmation, their reads share a message to each worker, and their answers leave in one burst.
 * Only {@link #execute} is safe from other threads.
 */
public final class Rounds implements Executor {
  private static final Logger LOG = LoggerFactory.getLogger(Rounds.class);
  private static final int MAX_UNFLUSHED = 64;

  private final Cluster cluster;
  private final EventLoop loop;
  private final Turns turns;
  private final Pace pace = new Pace(System.nanoTime());
  private final Queue<Runnable> ready = new ConcurrentLinkedQueue<>();
  private final List<Channel> unflushed = new ArrayList<>();

  /** Whether {@link #run} is in the loop's queue or running. */
  private final AtomicBoolean due = new AtomicBoolean();

  private volatile @Nullable Thread resting;
  private @Nullable Batch gathering;

  public Rounds(Cluster cluster, EventLoop loop, Turns turns) {
    this.cluster = cluster;
    this.loop = loop;
    this.turns = turns;
  }

  /** Runs a task on the loop, with all others that are ready by then. */
  @Override
  public void execute(Runnable task) {
    ready.add(task);
    Thread sleeper = resting;
    if (sleeper == null) {
      runSoon();
    } else {
      LockSupport.unpark(sleeper);
    }
  }

  /** Sends what has been written to a channel, along with the round's other answers. */
  public void flush(Channel channel) {
    unflushed.add(channel);
    runSoon();
  }

  Pace pace() {
    return pace;
  }

  /** Works as {@link Cluster#confirm} does, and calls back on the loop. */
  void confirm(Cluster.Confirmation callback) {
    if (gathering == null) {
      gathering = new Batch();
      // Tasks run once the loop has read all sockets that were ready.
      runSoon();
    }
    gathering.callbacks.add(callback);
  }

  private void runSoon() {
    if (!due.get() && due.compareAndSet(false, true)) {
      loop.execute(this::run);
    }
  }

  private void run() {
    try {
      long untilNanos = gathering == null ? System.nanoTime() : pace.endOfRound(System.nanoTime());
      do {
        submit();
        serve();
      } while (restUntil(untilNanos));
    } finally {
      due.set(false);
      if (gathering != null || !ready.isEmpty() || !unflushed.isEmpty()) {
        runSoon();
      }
    }
  }

  private void submit() {
    Batch batch = gathering;
    if (batch != null) {
      gathering = null;
      cluster.confirm(this, batch);
    }
  }

  private void serve() {
    if (!ready.isEmpty()) {
      cluster.gatheringReads(() -> {
        for (Runnable task = ready.poll(); task != null; task = ready.poll()) {
          runAlone(task, Runnable::run);
        }
      });
    }
    flushAll();
  }

  /** Whatever befalls one session, the others of its round must still get their answers. */
  private <T> void runAlone(T task, Consumer<T> action) {
    try {
      action.accept(task);
    } catch (RuntimeException | Error e) {
      LOG.error("A session failed unexpectedly", e);
    }
    if (unflushed.size() >= MAX_UNFLUSHED) {
      flushAll();
    }
  }

  private void flushAll() {
    // A flush can make room for a session, which then adds to the list.
    while (!unflushed.isEmpty()) {
      unflushed.removeLast().flush();
    }
  }

  /** Leaves new input in the sockets, and returns early only for work that has begun. */
  private boolean restUntil(long untilNanos) {
    long restNanos = untilNanos - System.nanoTime();
    if (restNanos <= 0 || !turns.isIdle()) {
      return false;
    }
    resting = Thread.currentThread();
    if (gathering == null && ready.isEmpty()) {
      LockSupport.parkNanos(restNanos);
    }
    resting = null;
    return true;
  }

  private final class Batch implements Cluster.Confirmation {
    final List<Cluster.Confirmation> callbacks = new ArrayList<>();

    @Override
    public void confirmed(Snapshot snapshot) {
      tellAll(callback -> callback.confirmed(snapshot));
    }

    @Override
    public void failed(SqlException cause) {
      tellAll(callback -> callback.failed(cause));
    }

    private void tellAll(Consumer<Cluster.Confirmation> outcome) {
      for (Cluster.Confirmation callback : callbacks) {
        runAlone(callback, outcome);
      }
    }
  }
}
