package io.tidemark.gateway.session;

import io.netty.channel.EventLoop;
import io.tidemark.gateway.admission.Admission;
import io.tidemark.router.Cluster;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the sessions of one event loop forward together, because waking a thread, here or at the
 * other end of a socket, costs more than a query does. All queries that the loop has read share one
 * confirmation, their reads share a message to each worker, and their answers leave in one burst.
 * Only {@link #execute} is safe from other threads.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled tasks report their own failures.
public final class QueryBatcher implements Executor {
  private static final Logger LOG = LoggerFactory.getLogger(QueryBatcher.class);
  private static final int MAX_UNFLUSHED = 64;

  /** Bounds the replies that wait for a confirmation, and the work that a new epoch wastes. */
  private static final int MAX_READS_AHEAD = 128;

  /** A statement that changes nothing, and so can run while its epoch is being confirmed. */
  public interface EarlyReader extends Admission.Applicant {
    /** Nothing of this read may reach the client, unless the same epoch is confirmed. */
    void readAhead(Snapshot likely);
  }

  private final Cluster cluster;
  private final EventLoop loop;
  private final Admission admission;
  private final PollInterval pace = new PollInterval(System.nanoTime());
  private final Queue<Runnable> ready = new ConcurrentLinkedQueue<>();
  private final List<Runnable> unflushed = new ArrayList<>();

  /** Whether {@link #run} is in the loop's queue or running. */
  private final AtomicBoolean due = new AtomicBoolean();

  private @Nullable Batch gathering;
  private int readsAhead;

  /** Whether the admission queue is between two slices, and a timer will start the next. */
  private boolean resting;

  public QueryBatcher(Cluster cluster, EventLoop loop, Admission admission) {
    this.cluster = cluster;
    this.loop = loop;
    this.admission = admission;
  }

  /** Runs a task on the loop, with all others that are ready by then. */
  @Override
  public void execute(Runnable task) {
    ready.add(task);
    runSoon();
  }

  /** Has a session's answers sent along with the round's others. */
  public void flush(Runnable sending) {
    unflushed.add(sending);
    runSoon();
  }

  public boolean mayUseFreeCpus() {
    return !admission.isLimited();
  }

  public PollInterval pace() {
    return pace;
  }

  /**
   * Works as {@link Cluster#confirm} does, and calls back on the loop.
   *
   * @param queued whether the statement then waits for {@link Admission}, which may refuse it
   */
  public void confirm(Admission.Applicant callback, boolean queued) {
    if (gathering == null) {
      gathering = new Batch();
      // Tasks run once the loop has read all sockets that were ready.
      runSoon();
    }
    (queued ? gathering.queued : gathering.prompt).add(callback);
  }

  /** Runs the next step of a long statement when {@link Admission} has room for it. */
  void continueLong(Runnable step) {
    admission.addLongStep(() -> runAlone(step));
    if (!resting) {
      rest(0);
    }
  }

  private void runSoon() {
    if (!due.get() && due.compareAndSet(false, true)) {
      loop.execute(this::run);
    }
  }

  private void run() {
    try {
      Batch batch = gathering;
      if (batch != null) {
        gathering = null;
        cluster.confirm(this, batch);
      }
      if (!ready.isEmpty()) {
        cluster.gatheringReads(this::runReady);
      }
      flushAll();
      if (batch != null && !batch.settled && admission.hasRoom()) {
        cluster.gatheringReads(batch::readAhead);
        flushAll();
      }
    } finally {
      due.set(false);
      if (gathering != null || !ready.isEmpty() || !unflushed.isEmpty()) {
        runSoon();
      }
    }
  }

  private void runReady() {
    for (Runnable task = ready.poll(); task != null; task = ready.poll()) {
      runAlone(task);
    }
  }

  private void admit() {
    long restNanos = 0;
    resting = true;
    try {
      restNanos = admission.serve();
    } finally {
      resting = false;
      if (restNanos != Admission.EMPTY) {
        rest(restNanos);
      }
    }
  }

  private void rest(long nanos) {
    resting = true;
    // The loop polls its sockets before scheduled tasks, but not between plain ones.
    loop.schedule(() -> execute(this::admit), nanos, TimeUnit.NANOSECONDS);
  }

  /** Whatever befalls one session, the others of its round must still get their answers. */
  public void runAlone(Runnable task) {
    try {
      task.run();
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
      unflushed.removeLast().run();
    }
  }

  private final class Batch implements Cluster.Confirmation {
    final List<Admission.Applicant> prompt = new ArrayList<>();
    final List<Admission.Applicant> queued = new ArrayList<>();

    boolean settled;
    private int ahead;

    void readAhead() {
      Snapshot likely = null;
      long startNanos = System.nanoTime();
      for (Cluster.Confirmation statement : queued) {
        if (readsAhead == MAX_READS_AHEAD
            || System.nanoTime() - startNanos > Admission.SLICE_NANOS) {
          break;
        }
        if (statement instanceof EarlyReader reader) {
          Snapshot epoch = likely == null ? cluster.newest() : likely;
          likely = epoch;
          ahead++;
          readsAhead++;
          runAlone(() -> reader.readAhead(epoch));
        }
      }
      runReady();
    }

    private void settle() {
      settled = true;
      readsAhead -= ahead;
    }

    @Override
    public void awaitsRows() {
      prompt.forEach(callback -> runAlone(callback::awaitsRows));
    }

    @Override
    public void confirmed(Snapshot snapshot) {
      settle();
      prompt.forEach(callback -> runAlone(() -> callback.confirmed(snapshot)));
      if (!queued.isEmpty()) {
        admission.add(queued, snapshot);
        if (!resting) {
          admit();
        }
      }
    }

    @Override
    public void failed(SqlException cause) {
      settle();
      Stream.concat(prompt.stream(), queued.stream())
          .forEach(callback -> runAlone(() -> callback.failed(cause)));
    }
  }
}
