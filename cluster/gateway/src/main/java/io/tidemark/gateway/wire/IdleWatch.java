package io.tidemark.gateway.wire;

import io.netty.channel.EventLoop;
import io.tidemark.gateway.session.Activity;
import io.tidemark.gateway.session.Session;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session's state up to date for operators, and ends a transaction that has been idle for
 * too long, since workers keep old rows for it. It belongs to the session's event loop.
 */
final class IdleWatch implements AutoCloseable {
  private final Session session;
  private final EventLoop loop;
  private final Consumer<SqlException> terminate;
  private @Nullable Future<?> timer;
  private Duration timed = Duration.ZERO;

  IdleWatch(Session session, EventLoop loop, Consumer<SqlException> terminate) {
    this.session = session;
    this.loop = loop;
    this.terminate = terminate;
  }

  /** Takes note of where a conversation has stopped for now. */
  void observe(MessageHandler conversation) {
    session.activity().enter(stateOf(conversation));
    Duration limit = session.variables().current().idleInTransactionTimeout();
    // A timer that is under way looks again when it is due, so statements need not set one each.
    if (session.activity().isIdleInTransaction() && (timer == null || !limit.equals(timed))) {
      close();
      check();
    }
  }

  private Activity.State stateOf(MessageHandler conversation) {
    if (conversation.isBusy()) {
      return Activity.State.ACTIVE;
    }
    return switch (session.status()) {
      case FAILED -> Activity.State.IDLE_IN_FAILED_TRANSACTION;
      case IN_BLOCK -> Activity.State.IDLE_IN_TRANSACTION;
      // A pipeline that has written and lacks its Sync keeps an epoch too, as does a held cursor.
      case IMPLICIT ->
          session.transaction().heldEpoch() == null && !session.cursors().holdEpochs()
              ? Activity.State.IDLE
              : Activity.State.IDLE_IN_TRANSACTION;
    };
  }

  private void check() {
    timer = null;
    timed = session.variables().current().idleInTransactionTimeout();
    if (timed.isZero() || !session.activity().isIdleInTransaction()) {
      return;
    }
    long leftNanos = timed.toNanos() - session.activity().idleInTransactionNanos();
    if (leftNanos > 0) {
      timer = loop.schedule(this::check, leftNanos, TimeUnit.NANOSECONDS);
    } else {
      terminate.accept(
          new SqlException(
              SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
              "terminating connection due to idle-in-transaction timeout"));
    }
  }

  @Override
  public void close() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }
}
