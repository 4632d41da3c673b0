package io.tidemark.gateway.subscribe;

import io.tidemark.gateway.admission.Admission;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Follows one query for all its subscribers. It moves from one confirmed epoch to a later one as a
 * whole or not at all, so a failed read loses nothing: the next attempt covers its epochs too. It
 * belongs to the subscriptions' thread.
 */
final class SubscriptionFeed {
  /** Subscribers hear of the epoch this often even if nothing changes. */
  private static final Duration HEARTBEAT = Duration.ofSeconds(1);

  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Set<SqlState> PASSING =
      Set.of(
          SqlState.CANNOT_CONNECT_NOW, SqlState.INSUFFICIENT_RESOURCES, SqlState.SNAPSHOT_TOO_OLD);

  /**
   * A subscriber that waits for the feed to reach an epoch.
   *
   * @param resumes whether its changes start at exactly that epoch, which is pinned
   */
  record Joiner(Mailbox mailbox, Snapshot epoch, boolean resumes, boolean wantsSnapshot) {}

  private final Subscriptions all;
  private final SubscriptionRequest request;

  /** Each with the last round that began before it came, whose epoch may be too old for it. */
  private final Map<Joiner, Long> joiners = new LinkedHashMap<>();

  private final List<Mailbox> subscribers = new ArrayList<>(1);
  private Differences.@Nullable Position position;
  private Snapshot.@Nullable Hold hold;
  private long round;
  private long keptBytes;
  private long advancedNanos;
  private long workedNanos;
  private long publishedNanos;

  /** Why the last step has failed, if it has. */
  private @Nullable SqlException lastFailure;

  private boolean closed;

  /** Whether a step is queued or running. */
  boolean busy;

  /** When the last step was queued. */
  long queuedNanos;

  SubscriptionFeed(Subscriptions all, SubscriptionRequest request) {
    this.all = all;
    this.request = request;
    advancedNanos = all.nanos();
    workedNanos = advancedNanos;
  }

  void add(Joiner joiner, long lastRound) {
    joiners.put(joiner, lastRound);
  }

  /** Returns whether it has yet to read its first epoch. */
  boolean isNew() {
    return position == null;
  }

  boolean scans() {
    return position == null || position.query().planned().query().mayScan();
  }

  /**
   * Moves to the epoch that a round confirmed, and completes on the subscriptions' thread whatever
   * becomes of that.
   */
  CompletableFuture<?> step(Snapshot epoch, long confirmingRound) {
    round = confirmingRound;
    Differences.Position from = position;
    if (closed || (from != null && from.epoch().epoch() >= epoch.epoch())) {
      if (from != null) {
        admit(from);
      }
      return ClientFutures.NOW;
    }
    Snapshot.Hold next = epoch.hold();
    return ClientFutures.NOW
        .thenCompose(_ -> {
          Followed query = plannedFor(epoch, from);
          if (!request.allowsSkew()) {
            epoch.checkInStep(query.planned().query().reads());
          }
          return (from == null
                  ? all.differences.start(query, epoch, this::progress)
                  : all.differences.between(
                      from, query, epoch, lastFailure != null, this::progress))
              .thenAccept(rows -> arrive(query, epoch, rows, next));
        })
        .exceptionally(failure -> {
          next.close();
          SqlException error = ClientFutures.forClient(failure);
          lastFailure = error;
          if (!PASSING.contains(error.state())) {
            close(error);
          } else if (all.nanos() - advancedNanos > PATIENCE.toNanos()) {
            close(noEpoch());
          }
          return null;
        });
  }

  /** Drops the subscribers that are gone or stalled, and returns whether any are left. */
  boolean tidy() {
    if (all.nanos() - workedNanos > PATIENCE.toNanos()) {
      close(all.isCrowdedOut(this) ? Admission.REFUSAL : noEpoch());
    }
    for (Mailbox subscriber : subscribers) {
      if (subscriber.stalled().compareTo(Subscriptions.MAX_STALL) > 0) {
        subscriber.fail(
            Subscriptions.tooSlow(
                "it read nothing for " + Subscriptions.MAX_STALL.toSeconds() + " s"));
      }
    }
    subscribers.removeIf(Mailbox::hasFailed);
    joiners.keySet().removeIf(joiner -> joiner.mailbox().hasFailed());
    if (subscribers.isEmpty() && joiners.isEmpty()) {
      close(Subscription.ended());
    }
    return !closed;
  }

  /** A step may take longer than the patience, as long as its reads are answered. */
  private void progress() {
    if (closed) {
      throw Subscription.ended();
    }
    workedNanos = all.nanos();
    if (scans()) {
      all.pace.worked();
    }
  }

  private SqlException noEpoch() {
    return new SqlException(
        SqlState.CANNOT_CONNECT_NOW,
        "the subscription could read no new epoch for %d s%s; subscribe again"
            .formatted(
                PATIENCE.toSeconds(), lastFailure == null ? "" : ": " + lastFailure.getMessage()));
  }

  boolean isClosed() {
    return closed;
  }

  List<Mailbox> subscribers() {
    return subscribers;
  }

  void close(SqlException cause) {
    closed = true;
    subscribers.forEach(subscriber -> subscriber.fail(cause));
    joiners.keySet().forEach(joiner -> joiner.mailbox().fail(cause));
    moveTo(null, null);
  }

  private Followed plannedFor(Snapshot epoch, Differences.@Nullable Position from) {
    Catalog catalog = epoch.catalog();
    if (from != null && from.epoch().catalog().version() == catalog.version()) {
      return from.query();
    }
    Followed.Planned planned = all.plan(request, catalog);
    if (!planned.bound().columns().equals(request.columns())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the subscribed query has other columns at epoch %d; subscribe again"
              .formatted(epoch.epoch()));
    }
    return from != null && from.query().planned().suits(planned)
        ? from.query()
        : new Followed(planned, parametersOf(planned, epoch));
  }

  /** The session was read when it subscribed, so a replaced view cannot ask it for more. */
  private Vector[] parametersOf(Followed.Planned planned, Snapshot epoch) {
    List<Vector> values = new ArrayList<>();
    for (int i = 0; i < request.parameters().size(); i++) {
      values.add(
          TextFormat.parse(
              planned.parameterTypes().get(i),
              request.parameters().get(i),
              request.outlook().zone()));
    }
    for (Expr.Call call : planned.readings()) {
      if (!request.readings().containsKey(call)) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "the subscribed query depends on %s at epoch %d; subscribe again"
                .formatted(call.function(), epoch.epoch()));
      }
      values.add(TextFormat.parse(call.type(), request.readings().get(call)));
    }
    return values.toArray(Vector[]::new);
  }

  /** {@code rows} are the changes, or at first the result or the beginning of a large one. */
  private void arrive(Followed query, Snapshot epoch, Rows rows, Snapshot.Hold next) {
    if (closed) {
      next.close();
      return;
    }
    Rows result = position == null ? rows : position.result();
    advancedNanos = all.nanos();
    lastFailure = null;
    Update update = null;
    if (position != null
        && (!rows.isEmpty() || advancedNanos - publishedNanos > HEARTBEAT.toNanos())) {
      publishedNanos = advancedNanos;
      update = Update.of(rows, epoch, query, all.usedBytes);
      if (result != null) {
        result.addAll(rows, 1);
      }
    }
    boolean keeps =
        result != null
            && result.bytes() <= Differences.KEPT_BYTES
            && all.hasRoomToKeep(result.bytes() - keptBytes);
    Differences.Position reached = new Differences.Position(query, epoch, keeps ? result : null);
    // Whoever sees this commit may count on the earlier epoch being free.
    moveTo(reached, next);
    if (update != null) {
      for (Mailbox subscriber : subscribers) {
        subscriber.add(update);
      }
      update.release();
    }
    admit(reached);
    all.shedIfShort();
  }

  private void moveTo(Differences.@Nullable Position next, Snapshot.@Nullable Hold nextHold) {
    if (hold != null) {
      hold.close();
    }
    position = next;
    hold = nextHold;
    long bytes = next == null || next.result() == null ? 0 : next.result().bytes();
    all.keptBytes += bytes - keptBytes;
    keptBytes = bytes;
  }

  private void admit(Differences.Position at) {
    if (joiners.isEmpty()) {
      return;
    }
    Update snapshot =
        at.result() == null ? null : Update.of(at.result(), at.epoch(), at.query(), all.usedBytes);
    for (var waiting = joiners.entrySet().iterator(); waiting.hasNext(); ) {
      Map.Entry<Joiner, Long> cameInRound = waiting.next();
      Joiner joiner = cameInRound.getKey();
      if (joiner.epoch().epoch() > at.epoch().epoch() || cameInRound.getValue() >= round) {
        continue;
      }
      waiting.remove();
      Mailbox mailbox = joiner.mailbox();
      subscribers.add(mailbox);
      try {
        if (joiner.resumes()) {
          resume(joiner, at);
        } else {
          mailbox.begin(
              List.of(
                  snapshot != null
                      ? snapshot.retain()
                      : Update.scanning(at.query(), at.epoch(), all.capacity)));
        }
      } catch (SqlException e) {
        mailbox.fail(e);
      }
    }
    if (snapshot != null) {
      snapshot.release();
    }
  }

  /** Gives one subscriber the changes from its pin to the feed's epoch, while the feed goes on. */
  private void resume(Joiner joiner, Differences.Position at) {
    Followed then = plannedFor(joiner.epoch(), at);
    Differences.Position pin = new Differences.Position(then, joiner.epoch(), null);
    boolean scans = scans();
    if (scans) {
      all.capacity.startScan();
    }
    Snapshot.Hold held = at.epoch().hold();
    // The pin may lapse or be released meanwhile.
    Snapshot.Hold heldPin = joiner.epoch().hold();
    var _ =
        ClientFutures.NOW
            .thenCompose(_ ->
                all.differences.between(
                    pin, at.query(), at.epoch(), false, joiner.mailbox()::throwIfFailed))
            .thenAccept(rows -> {
              List<Update> first = new ArrayList<>();
              if (joiner.wantsSnapshot()) {
                first.add(Update.scanning(then, joiner.epoch(), all.capacity));
              }
              first.add(Update.of(rows, at.epoch(), at.query(), all.usedBytes));
              joiner.mailbox().begin(first);
            })
            .whenComplete((_, failure) -> {
              held.close();
              heldPin.close();
              if (scans) {
                all.capacity.endScan();
              }
              if (failure != null) {
                joiner.mailbox().fail(ClientFutures.forClient(failure));
              }
            });
  }
}
