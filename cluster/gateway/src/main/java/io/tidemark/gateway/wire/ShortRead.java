package io.tidemark.gateway.wire;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.execution.Execution;
import io.tidemark.gateway.execution.Executions;
import io.tidemark.gateway.execution.Restriction;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.query.SharedResult;
import io.tidemark.query.Step;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.query.read.JointRun;
import io.tidemark.query.read.RemoteKeys;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link ShortQuery} at one epoch, which may not be confirmed yet. It only writes the
 * reply. Its query decides whether that is sent.
 */
final class ShortRead implements JointRun.Member, AutoCloseable {
  private static final int MAX_TURNS = 2;

  private final LoopState shared;
  private final ShortQuery query;
  private final ShortRequest request;
  private final Zone zone;
  private final Snapshot epoch;
  private final @Nullable Restriction restriction;
  private @Nullable Execution execution;
  private Snapshot.@Nullable Hold hold;
  private @Nullable RemoteKeys remote;
  private boolean waiting;

  /** Whether another thread has it, so that the loop must leave its execution alone. */
  private boolean away;

  private long rowsWritten;
  private int turns;
  private boolean over;

  /** What decides the bytes of a result's rows. */
  private record Encoding(Zone zone, FormatCodes formats) {}

  ShortRead(
      LoopState shared,
      ShortQuery query,
      ShortRequest request,
      Zone zone,
      Snapshot epoch,
      @Nullable Restriction restriction) {
    this.shared = shared;
    this.query = query;
    this.request = request;
    this.zone = zone;
    this.epoch = epoch;
    this.restriction = restriction;
  }

  void start() {
    if (prepared().isJoinable(epoch.errors()) && !epoch.isTimeAhead()) {
      shared.joint.add(this, epoch);
    } else {
      runAloneIfLeft();
    }
  }

  long epoch() {
    return epoch.epoch();
  }

  PreparedQuery prepared() {
    return requireNonNull(request.plan().query());
  }

  @Override
  public Vector[] parameters() {
    return request.parameters();
  }

  @Override
  public void await(RemoteKeys asked) {
    remote = asked;
    waiting = true;
    var _ =
        asked
            .answered()
            .whenComplete((_, failure) -> shared.services.rounds().execute(() -> rejoin(failure)));
  }

  private void rejoin(@Nullable Throwable failure) {
    waiting = false;
    if (!over && failure == null) {
      shared.joint.add(this, epoch);
    } else if (!over && failure != null) {
      shared.replies.acknowledge(request);
      query.readFailed(ClientFutures.forClient(failure));
    }
  }

  @Override
  public @Nullable RemoteKeys awaited() {
    return remote;
  }

  /** Runs by itself, unless a joint run has seen to it. */
  void runAloneIfLeft() {
    if (over || waiting) {
      return;
    }
    away = shared.offloader.offer(this, epoch);
    if (!away) {
      long startNanos = System.nanoTime();
      Runnable sequel = run(shared.replies);
      prepared().runTime().note(System.nanoTime() - startNanos);
      sequel.run();
    }
  }

  /** Runs on another thread, and returns what the loop must then do. */
  Runnable runElsewhere(ReplyWriter out) {
    long startNanos = System.nanoTime();
    Runnable sequel = run(out);
    long nanos = System.nanoTime() - startNanos;
    byte[] written = out.withdraw();
    return () -> {
      away = false;
      prepared().runTime().note(nanos);
      if (over) {
        release();
      } else {
        shared.replies.resume(written);
        sequel.run();
      }
    };
  }

  /** Writes as much of the reply as it can, and returns what the loop must then do. */
  private Runnable run(ReplyWriter out) {
    out.acknowledge(request);
    try {
      execution = Executions.startShortQuery(prepared(), epoch, parameters(), restriction);
    } catch (RuntimeException | StackOverflowError e) {
      return () -> query.readFailed(ClientFutures.forClient(e));
    }
    return advance(out, execution, request.described());
  }

  /** Replies with some rows of a joint run, unless the client would have to fetch them in parts. */
  void answer(Batch rows, int first, int count) {
    if (over || count >= request.maxRows()) {
      return;
    }
    ShortReplies out = shared.replies;
    List<Column> columns = requireNonNull(request.plan().columns());
    shared.replies.acknowledge(request);
    try {
      if (request.described()) {
        out.rowDescription(columns, request.formats());
      }
      for (int row = first; row < first + count; row++) {
        out.dataRow(columns, request.formats(), zone, rows, row);
      }
      out.commandComplete(Executions.queryTag(count));
    } catch (RuntimeException _) {
      // Mostly a row that overflows the buffer. The query's own run deals with it.
      return;
    }
    if (out.length() <= ReplyWriter.MAX_REPLY_BYTES) {
      query.readEnded();
    }
  }

  private Runnable advance(ReplyWriter out, Execution running, boolean describes) {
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
              write(out, columns, rows, count);
            } else {
              writeShared(out, columns, result);
            }
            rowsWritten += count;
            if (out.length() > ReplyWriter.MAX_REPLY_BYTES) {
              return query::provedLong;
            }
          }
          case Step.Wait(CompletableFuture<?> ready) -> {
            return () -> await(running, ready);
          }
          case Step.Done _ -> {
            out.commandComplete(running.tag(rowsWritten));
            return query::readEnded;
          }
        }
      }
      out.signal(MessageWriter.Signal.PORTAL_SUSPENDED);
      return query::readEnded;
    } catch (SqlException e) {
      return () -> query.readFailed(e);
    } catch (RuntimeException | StackOverflowError _) {
      // Mostly a row that overflows the buffer. Anything else fails there again, and is reported.
      return query::provedLong;
    }
  }

  private void write(ReplyWriter out, List<Column> columns, Batch rows, int count) {
    for (int row = 0; row < count; row++) {
      out.dataRow(columns, request.formats(), zone, rows, row);
    }
  }

  /** Copies the bytes that an earlier client got, or leaves its own for later ones. */
  private void writeShared(ReplyWriter out, List<Column> columns, SharedResult result) {
    Encoding encoding = new Encoding(zone, request.formats());
    byte[] known = result.encodings().get(encoding);
    if (known != null) {
      out.repeat(known);
      return;
    }
    byte[] written = out.record(() -> write(out, columns, result.rows(), result.rows().size()));
    if (result.encodings().size() < SharedResult.MAX_ENCODINGS
        && written.length <= result.chargedBytes()) {
      result.encodings().put(encoding, written);
    }
  }

  private void await(Execution running, CompletableFuture<?> ready) {
    // A query that has used up a turn also waits for a future that is done.
    if (ready.isDone() && ++turns > MAX_TURNS) {
      query.provedLong();
      return;
    }
    if (hold == null && prepared().mayScan()) {
      // It read few rows last time, but may now outlast an epoch that nobody holds.
      hold = epoch.hold();
    }
    byte[] written = shared.replies.withdraw();
    Runnable resume =
        () -> {
          if (!over) {
            shared.replies.resume(written);
            advance(shared.replies, running, false).run();
          }
        };
    var _ = ready.whenComplete((_, _) -> shared.services.rounds().execute(resume));
  }

  /** Ends the run, of which its query then hears no more. */
  @Override
  public void close() {
    if (!over && !away) {
      release();
    }
    over = true;
  }

  private void release() {
    if (remote != null) {
      remote.cancel();
    }
    if (hold != null) {
      hold.close();
    }
    if (execution != null) {
      execution.close();
    }
  }
}
