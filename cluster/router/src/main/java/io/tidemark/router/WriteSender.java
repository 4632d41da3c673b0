package io.tidemark.router;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.plan.state.WriteDoubt;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one write to the leader of users' tables, each time that it is due. Once it is withdrawn,
 * the leader is only asked for its outcome. That is so after a cancel, and if a node fails while it
 * has a large write, since the write may be the cause.
 */
final class WriteSender implements Consumer<RequestId> {
  private static final int LARGE_BYTES = 1 << 20;

  private final Network network;
  private final Clock clock;
  private final EpochFeed feed;
  private final Offer offer;
  private @Nullable NodeId receiver;
  private long generation;
  private boolean withdrawn;

  /**
   * One try at having a request run.
   *
   * @param validity for how long after it is sent it may begin. It is null for a question, which is
   *     neither late nor withdrawn.
   * @param cancel completes once its client no longer waits
   */
  record Offer(
      byte[] request,
      @Nullable RelationId build,
      @Nullable Duration validity,
      CompletableFuture<?> cancel) {}

  WriteSender(Network network, Clock clock, EpochFeed feed, Offer offer) {
    this.clock = clock;
    this.network = network;
    this.feed = feed;
    this.offer = offer;
  }

  @Override
  public void accept(RequestId id) {
    Placement placement = feed.placement();
    // This comes before the look at the cancel, so no deadline is set after a client has given up.
    EpochSnapshot newest = requireNonNull(feed.newest());
    long nowMicros = newest.timeMicros();
    long deadlineMicros =
        offer.validity == null ? Long.MAX_VALUE : deadlineMicros(newest, offer.validity);
    boolean isAwaited = !offer.cancel.isDone();
    withdrawn |= !isAwaited && offer.validity != null;
    withdrawn |=
        offer.request.length > LARGE_BYTES
            && receiver != null
            && placement.generation() != generation
            && !placement.memberNodes().contains(receiver);
    boolean isRepeat = receiver != null;
    receiver = placement.shards().get(Dataflow.SINGLETON_SHARD).leader();
    generation = placement.generation();
    network.send(
        receiver,
        Channel.REQUEST,
        withdrawn
            ? ShardRequest.Write.withdrawal(id)
            : new ShardRequest.Write(
                id,
                offer.request,
                offer.build,
                deadlineMicros,
                isAwaited ? nowMicros : 0,
                newest.catalog().timeResets(),
                isRepeat));
  }

  /**
   * The time without commits does not count against a write, which would then be late for the first
   * epoch after a recovery, and wait for a second commit.
   */
  private long deadlineMicros(EpochSnapshot newest, Duration validity) {
    long nanos = validity.toNanos() + clock.nanos() - newest.heardNanos();
    return newest.timeMicros()
        + TimeUnit.NANOSECONDS.toMicros(Math.min(nanos, WriteDoubt.DELAY.toNanos()));
  }
}
