package io.tidemark.gateway.wire;

import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.snapshots.Unit;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.session.ChangeSender;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.Setting;
import io.tidemark.gateway.session.Settings;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Handles a started session's messages in order, and recovers from errors as the protocol says. */
final class MessageHandler implements AutoCloseable {
  private static final int MESSAGES_PER_TURN = 256;

  /** How long a cancelled change waits to learn whether it took effect. */
  private static final Duration CANCEL_PATIENCE = Duration.ofSeconds(5);

  private final Client client;
  private final Session session;
  private final EventLoop loop;
  private final ExtendedQuery extended;
  private @Nullable Settings reported;
  private @Nullable Task task;
  private @Nullable Future<?> timeout;

  /** The type of the message being handled. */
  private int type;

  /** After an error in the extended protocol, everything up to the next Sync is dropped. */
  private boolean skipping;

  private boolean terminated;
  private int blocksEnded;

  /** When the request in hand was first read, or 0 between requests. */
  private long beganNanos;

  MessageHandler(Client client, EventLoop loop) {
    this.client = client;
    this.loop = loop;
    session = client.session();
    extended = new ExtendedQuery(client);
    GatewayMetrics.SESSIONS.inc();
  }

  /** Returns whether a message is being handled. */
  boolean isBusy() {
    return task != null;
  }

  /** Returns whether the session could end without undoing anything that the client has sent. */
  boolean isAtRest() {
    return task == null
        && !skipping
        && (type == 0 || endsWithReady())
        && client.in().nextType() == ClientInput.NONE
        && !session.inBlock()
        && !session.cursors().holdEpochs();
  }

  /** Returns whether the client has said goodbye. */
  boolean isTerminated() {
    return terminated;
  }

  void inputArrived() {
    session.confirmations().expire();
  }

  /** Returns what the client must be told of an error that ends the connection. */
  SqlException asFatal(SqlException error) {
    return session.changes().isInDoubt()
        ? ChangeSender.withUnknownOutcome(error)
        : session.changes().asReported(error);
  }

  /** Goes on until it has to wait. */
  void advance() {
    for (int handled = 0; !terminated && !session.waiter().isWaiting(); handled++) {
      if (handled == MESSAGES_PER_TURN) {
        session.waiter().yieldToOthers();
        return;
      }
      try {
        if (!step()) {
          return;
        }
      } catch (Fatal fatal) {
        throw fatal;
      } catch (RuntimeException | StackOverflowError e) {
        fail(ClientFutures.forClient(e));
      }
    }
  }

  /** Ends the running statement, if there is one. */
  void cancel(String reason) {
    if (task == null) {
      return;
    }
    if (session.changes().askToCancel()) {
      stopTimeout();
      timeout =
          loop.schedule(() -> timeOut(reason), CANCEL_PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
      return;
    }
    fail(
        session.changes().isInDoubt()
            ? new SqlException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "stopped waiting due to " + reason + "; the change may still take effect")
            : new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to " + reason));
  }

  void readyForQuery() {
    if (session.status() != Session.Status.IN_BLOCK) {
      blocksEnded = session.blocksEnded();
      extended.closePortals();
    }
    if (beganNanos != 0) {
      GatewayMetrics.REQUESTS.observe(Unit.nanosToSeconds(System.nanoTime() - beganNanos));
      beganNanos = 0;
    }
    session.ready();
    reportSettings();
    client.out().readyForQuery(session.status());
  }

  @Override
  public void close() {
    abandonTask();
    extended.closePortals();
    session.changes().withdrawWrites();
    session.close();
    GatewayMetrics.SESSIONS.dec();
  }

  private boolean step() {
    if (task == null) {
      if (client.in().nextType() == ClientInput.NONE || !client.out().hasRoom()) {
        return false;
      }
      if (isRestOfFailedCopy(client.in().nextType())) {
        var _ = client.in().take();
        return true;
      }
      if (beganNanos == 0) {
        beganNanos = System.nanoTime();
      }
      type = client.in().nextType();
      dispatch(client.in().take());
    }
    if (task != null) {
      if (!task.advance()) {
        startTimeout();
        return false;
      }
      endTask();
      if (blocksEnded != session.blocksEnded()) {
        // Another block may have begun already, and must not read on at the old one's epoch.
        blocksEnded = session.blocksEnded();
        extended.closePortals();
      }
      if (endsWithReady()) {
        readyForQuery();
      }
    }
    return true;
  }

  /** Such a message begins no request, so the session stays at rest. */
  private static boolean isRestOfFailedCopy(int type) {
    return type == Message.COPY_DATA || type == Message.COPY_DONE || type == Message.COPY_FAIL;
  }

  private void dispatch(Message message) {
    if (skipping && type != Message.SYNC && type != Message.TERMINATE) {
      return;
    }
    switch (type) {
      case Message.BIND -> extended.bind(message);
      case Message.EXECUTE -> task = extended.execute(message);
      case Message.SYNC -> {
        skipping = false;
        task = new ImplicitCommit(session);
      }
      case Message.QUERY -> query(message);
      case Message.PARSE -> task = extended.parse(message);
      case Message.DESCRIBE -> extended.describe(message);
      case Message.CLOSE -> extended.close(message);
      case Message.FLUSH -> client.out().flushSoon();
      case Message.TERMINATE -> terminated = true;
      case Message.FUNCTION_CALL -> throw SqlException.unsupported("the function call protocol");
      default ->
          throw new Fatal(SqlState.PROTOCOL_VIOLATION, "invalid frontend message type " + type);
    }
  }

  private void query(Message message) {
    String sql = message.string();
    message.end();
    task = new SimpleQuery(client, session.parse(sql, List.of()));
  }

  private boolean endsWithReady() {
    return type == Message.SYNC || type == Message.QUERY || type == Message.FUNCTION_CALL;
  }

  private void fail(SqlException error) {
    abandonTask();
    client.out().error("ERROR", session.changes().asReported(error));

    session.fail(error);
    if (endsWithReady()) {
      readyForQuery();
    } else {
      skipping = true;
    }
  }

  private void abandonTask() {
    session.waiter().stopWaiting();
    session.confirmations().expire();
    if (task != null) {
      task.close();
    }
    endTask();
  }

  private void endTask() {
    task = null;
    session.textDone();
    stopTimeout();
  }

  private void stopTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
      timeout = null;
    }
  }

  private void startTimeout() {
    Duration limit = session.variables().current().statementTimeout();
    if (timeout == null && !limit.isZero()) {
      timeout =
          loop.schedule(() -> timeOut("statement timeout"), limit.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private void timeOut(String reason) {
    cancel(reason);
    session.waiter().yieldToOthers();
  }

  @SuppressWarnings("ReferenceEquality") // Unchanged settings are the same object.
  private void reportSettings() {
    Settings now = session.variables().current();
    if (now != reported) {
      for (Setting setting : Setting.REPORTED) {
        if (reported == null || !now.get(setting).equals(reported.get(setting))) {
          client.out().parameterStatus(setting.sqlName(), now.get(setting));
        }
      }
      reported = now;
    }
  }
}
