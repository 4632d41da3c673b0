package io.tidemark.gateway.wire;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.model.snapshots.Unit;
import io.tidemark.gateway.execution.Execution;
import io.tidemark.gateway.execution.Executions;
import io.tidemark.gateway.execution.Restriction;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.TableWaits;
import io.tidemark.query.SharedResult;
import io.tidemark.query.Step;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.router.Cluster;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import io.tidemark.types.text.Zone;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One run of a {@link ShortRequest}, from its confirmation to its reply. */
final class ShortQuery implements Cluster.Confirmation {
  private static final int MAX_TURNS = 2;

  private final LoopState shared;
  private final ShortPath path;
  private final ShortPath.Profile profile;
  private final ShortRequest request;
  private final byte[] input;
  private final long beganNanos = System.nanoTime();
  private @Nullable Future<?> timeout;
  private @Nullable Execution execution;
  private @Nullable Snapshot epoch;
  private @Nullable Restriction restriction;
  private Snapshot.@Nullable Hold hold;
  private long rowsWritten;
  private int turns;
  private boolean over;

  /** What decides the bytes of a result's rows. */
  private record Encoding(Zone zone, FormatCodes formats) {}

  ShortQuery(
      LoopState shared,
      ShortPath path,
      ShortPath.Profile profile,
      ShortRequest request,
      byte[] input) {
    this.shared = shared;
    this.path = path;
    this.profile = profile;
    this.request = request;
    this.input = input;
  }

  void start() {
    Duration limit = profile.statementTimeout();
    if (!limit.isZero()) {
      timeout = shared.loop.schedule(path::timeOut, limit.toNanos(), TimeUnit.NANOSECONDS);
    }
    shared.services.rounds().confirm(this, request.plan().usesShards());
  }

  /** Gives the query up, which has had no effect, and returns the input that asked for it. */
  byte[] abandon() {
    end();
    return input;
  }

  @Override
  public void confirmed(Snapshot snapshot) {
    if (over) {
      return;
    }
    if (snapshot.catalog().version() != request.catalogVersion()
        || TableWaits.isLocked(request.plan(), snapshot)) {
      path.handOver(false);
      return;
    }
    epoch = snapshot;
    try {
      restriction =
          Executions.checkShortQuery(
              shared.services.cluster(),
              profile.user(),
              profile.maxStaleness(),
              request.plan(),
              snapshot);
    } catch (RuntimeException e) {
      failed(ClientFutures.forClient(e));
      return;
    }
    if (prepared().isJoinable() && snapshot.errors().isEmpty()) {
      shared.joint.add(this, snapshot);
    } else {
      runAloneUnlessOver();
    }
  }

  PreparedQuery prepared() {
    return requireNonNull(request.plan().query());
  }

  Vector[] parameters() {
    return request.parameters();
  }

  void runAloneUnlessOver() {
    if (over) {
      return;
    }
    acknowledge();
    try {
      execution =
          Executions.startShortQuery(prepared(), requireNonNull(epoch), parameters(), restriction);
    } catch (RuntimeException | StackOverflowError e) {
      fail(ClientFutures.forClient(e));
      return;
    }
    advance(execution, request.described());
  }

  /** Replies with some rows of a joint run, unless the client would have to fetch them in parts. */
  void answer(Batch rows, int first, int count) {
    if (over || count >= request.maxRows()) {
      return;
    }
    ShortReplies out = shared.replies;
    List<Column> columns = requireNonNull(request.plan().columns());
    acknowledge();
    try {
      if (request.described()) {
        out.rowDescription(columns, request.formats());
      }
      for (int row = first; row < first + count; row++) {
        out.dataRow(columns, request.formats(), profile.zone(), rows, row);
      }
      out.commandComplete(Executions.queryTag(count));
    } catch (RuntimeException _) {
      // Mostly a row that overflows the buffer. The query's own run deals with it.
      return;
    }
    if (out.length() <= ShortReplies.MAX_REPLY_BYTES) {
      finish();
    }
  }

  @Override
  public void failed(SqlException cause) {
    if (!over) {
      acknowledge();
      fail(cause);
    }
  }

  private void acknowledge() {
    shared.replies.beginReply();
    if (request.parsed() != null) {
      shared.replies.signal(MessageWriter.Signal.PARSE_COMPLETE);
    }
    if (request.bound()) {
      shared.replies.signal(MessageWriter.Signal.BIND_COMPLETE);
    }
  }

  private void advance(Execution running, boolean describes) {
    ShortReplies out = shared.replies;
    List<Column> columns = requireNonNull(request.plan().columns());
    try {
      if (describes) {
        out.rowDescription(columns, request.formats());
      }
      while (rowsWritten < request.maxRows()) {
        switch (running.next()) {
          case Step.Rows(Batch rows) -> {
            int count = (int) Math.min(rows.size(), request.maxRows() - rowsWritten);
            SharedResult result = count == rows.size() ? running.shared() : null;
            if (result == null) {
              write(columns, rows, count);
            } else {
              writeShared(columns, result);
            }
            rowsWritten += count;
            if (out.length() > ShortReplies.MAX_REPLY_BYTES) {
              handOverAsLong();
              return;
            }
          }
          case Step.Wait(CompletableFuture<?> ready) -> {
            await(running, ready);
            return;
          }
          case Step.Done _ -> {
            out.commandComplete(running.tag(rowsWritten));
            finish();
            return;
          }
        }
      }
      out.signal(MessageWriter.Signal.PORTAL_SUSPENDED);
      finish();
    } catch (SqlException e) {
      fail(e);
    } catch (RuntimeException | StackOverflowError _) {
      // Mostly a row that overflows the buffer. Anything else fails there again, and is reported.
      handOverAsLong();
    }
  }

  private void write(List<Column> columns, Batch rows, int count) {
    for (int row = 0; row < count; row++) {
      shared.replies.dataRow(columns, request.formats(), profile.zone(), rows, row);
    }
  }

  /** Copies the bytes that an earlier client got, or leaves its own for later ones. */
  private void writeShared(List<Column> columns, SharedResult result) {
    Encoding encoding = new Encoding(profile.zone(), request.formats());
    byte[] known = result.encodings().get(encoding);
    if (known != null) {
      shared.replies.repeat(known);
      return;
    }
    byte[] written =
        shared.replies.record(() -> write(columns, result.rows(), result.rows().size()));
    if (result.encodings().size() < SharedResult.MAX_ENCODINGS) {
      result.encodings().put(encoding, written);
    }
  }

  private void await(Execution running, CompletableFuture<?> ready) {
    // A query that has used up a turn also waits for a future that is done.
    if (ready.isDone() && ++turns > MAX_TURNS) {
      handOverAsLong();
      return;
    }
    if (hold == null && prepared().mayScan()) {
      // It read few rows last time, but may now outlast an epoch that nobody holds.
      hold = requireNonNull(epoch).hold();
    }
    byte[] written = shared.replies.withdraw();
    Runnable resume =
        () -> {
          if (!over) {
            shared.replies.beginReply();
            shared.replies.repeat(written);
            advance(running, false);
          }
        };
    var _ = ready.whenComplete((_, _) -> shared.services.rounds().execute(resume));
  }

  private void handOverAsLong() {
    shared.replies.withdraw();
    path.handOver(true);
  }

  private void fail(SqlException error) {
    if (shared.replies.length() + 4L * error.getMessage().length() > ShortReplies.MAX_REPLY_BYTES) {
      handOverAsLong();
      return;
    }
    shared.replies.error("ERROR", error);
    
    finish();
  }

  private void finish() {
    end();
    GatewayMetrics.REQUESTS.observe(Unit.nanosToSeconds(System.nanoTime() - beganNanos));
    shared.replies.readyForQuery(Session.Status.IMPLICIT);
    path.answered(request.parsed());
    shared.replies.finish(path);
  }

  private void end() {
    over = true;
    if (hold != null) {
      hold.close();
    }
    if (timeout != null) {
      timeout.cancel(false);
    }
    if (execution != null) {
      execution.close();
    }
  }
}
