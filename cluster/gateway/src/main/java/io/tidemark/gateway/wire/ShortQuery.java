package io.tidemark.gateway.wire;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.model.snapshots.Unit;
import io.tidemark.gateway.admission.Habit;
import io.tidemark.gateway.execution.Restriction;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.session.QueryBatcher;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.TableWaits;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ShortRequest} from its arrival to its reply. It may be read while its epoch is being
 * confirmed. That read counts only if it succeeds and the same epoch is confirmed, and nothing of
 * it reaches the client before then.
 */
final class ShortQuery implements QueryBatcher.EarlyReader {
  private final LoopState shared;
  private final ShortPath path;
  private final ShortPath.Profile profile;
  private final ShortRequest request;
  private final byte[] input;
  private final long beganNanos = System.nanoTime();
  private @Nullable Future<?> timeout;
  private @Nullable ShortRead read;
  private byte @Nullable [] earlyReply;
  private boolean isConfirmed;
  private boolean over;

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
  public Habit habit() {
    return path.habit();
  }

  @Override
  public void readAhead(Snapshot likely) {
    try {
      // A replica that lacks the epoch is asked again only after a pause, which the query would
      // wait out.
      if (over || likely.awaitsReplicas() || !suits(likely) || check(likely) != null) {
        return;
      }
    } catch (RuntimeException _) {
      // Only the confirmed epoch can tell whether that is so.
      return;
    }
    startRead(likely, null);
  }

  @Override
  public void confirmed(Snapshot snapshot) {
    if (over) {
      return;
    }
    isConfirmed = true;
    if (!suits(snapshot)) {
      path.handOver(false);
      return;
    }
    Restriction restriction;
    try {
      restriction = check(snapshot);
    } catch (RuntimeException e) {
      if (shared.services.cluster().newest().catalog().version() == request.catalogVersion()) {
        failed(ClientFutures.forClient(e));
      } else {
        // It may only have been overtaken by a DROP.
        path.handOver(false);
      }
      return;
    }
    if (read == null || read.epoch() != snapshot.epoch() || restriction != null) {
      startRead(snapshot, restriction);
    } else if (earlyReply != null) {
      shared.replies.resume(earlyReply);
      finish();
    }
  }

  @Override
  public void failed(SqlException cause) {
    if (!over) {
      shared.replies.acknowledge(request);
      fail(cause);
    }
  }

  /** Hears that the reply which is being written is whole. */
  void readEnded() {
    if (isConfirmed) {
      finish();
    } else {
      requireNonNull(read).close();
      earlyReply = shared.replies.withdraw();
    }
  }

  /** Hears that the reply which is being written must end in an error. */
  void readFailed(SqlException error) {
    if (isConfirmed) {
      fail(error);
    } else {
      dropRead();
    }
  }

  /** Hears that the query takes too long for the short path, or has too many rows. */
  void provedLong() {
    dropRead();
    if (isConfirmed) {
      path.handOver(true);
    }
  }

  private boolean suits(Snapshot snapshot) {
    return snapshot.catalog().version() == request.catalogVersion()
        && !TableWaits.holdsUp(request.plan(), snapshot)
        && !TableWaits.awaitsLook(request.plan(), snapshot, profile.maxStaleness())
        && (profile.allowsSkew()
            || snapshot.skewAmong(requireNonNull(request.plan().query()).reads()).isEmpty());
  }

  private @Nullable Restriction check(Snapshot snapshot) {
    return shared.verdicts.check(
        shared.services.cluster(),
        profile.user(),
        profile.maxStaleness(),
        request.plan(),
        snapshot);
  }

  private void startRead(Snapshot snapshot, @Nullable Restriction restriction) {
    dropRead();
    read = new ShortRead(shared, this, request, profile.zone(), snapshot, restriction);
    read.start();
  }

  private void dropRead() {
    if (read != null) {
      read.close();
    }
    read = null;
    earlyReply = null;
  }

  private void fail(SqlException error) {
    if (shared.replies.length() + 4L * error.getMessage().length() > ReplyWriter.MAX_REPLY_BYTES) {
      path.handOver(true);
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
    dropRead();
    if (timeout != null) {
      timeout.cancel(false);
    }
  }
}
