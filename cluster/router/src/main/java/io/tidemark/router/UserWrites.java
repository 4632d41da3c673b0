package io.tidemark.router;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ShardResponse;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends users' writes to the leader of their shard, and confirms each once all queries see it. */
final class UserWrites {
  /** Workers take about this long to enter a new generation. */
  private static final Duration RECOVERY = Duration.ofMillis(100);

  private final Cluster cluster;
  private final Platform platform;
  private final Loop loop;
  private final EpochFeed feed;
  private final Visibility visibility;
  private final EpochConfirmer confirmer;
  private final Runnable onUse;
  private final Requester requester;

  private @Nullable NodeId sequencer;
  private long generation;

  UserWrites(
      Cluster cluster,
      Platform platform,
      Loop loop,
      EpochFeed feed,
      Visibility visibility,
      EpochConfirmer confirmer,
      Runnable onUse) {
    this.cluster = cluster;
    this.platform = platform;
    this.loop = loop;
    this.feed = feed;
    this.visibility = visibility;
    this.confirmer = confirmer;
    this.onUse = onUse;
    requester = new Requester(platform, platform.newRandom().nextLong(), Duration.ofSeconds(1));
  }

  CompletableFuture<byte[]> write(
      byte[] request,
      @Nullable RelationId build,
      Permit permit,
      CompletableFuture<?> cancel,
      Duration lockTimeout) {
    MemoryPool memory = platform.memory().sentWrites();
    if (!memory.tryReserve(request.length)) {
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.INSUFFICIENT_RESOURCES, "too many writes are waiting; try again later"));
    }
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    // A gateway that is cut off refuses the write, rather than leave its outcome unknown.
    CompletableFuture<?> inTouch =
        confirmer.hasJustConfirmed()
            ? CompletableFuture.completedFuture(null)
            : cluster.confirmed(loop);
    // Otherwise this would run on the caller's thread whenever the confirmation is first.
    var _ =
        inTouch.whenCompleteAsync(
            (_, failure) -> {
              if (failure == null) {
                new WriteCall(
                        loop,
                        platform.clock(),
                        this::submit,
                        request,
                        build,
                        permit,
                        cancel,
                        lockTimeout,
                        result)
                    .start(confirmer.lastRound());
              } else {
                result.completeExceptionally(failure);
              }
            },
            loop);
    return result.whenComplete((_, _) -> memory.release(request.length));
  }

  void acknowledge(ShardResponse.Written written) {
    CompletableFuture<byte[]> result = requester.settle(written.id(), written.outcome());
    if (result != null) {
      var _ =
          visibility
              .await(snapshot -> snapshot.epoch() >= written.epoch(), Outcomes.UNKNOWN)
              .whenComplete((_, failure) ->
                  Outcomes.complete(
                      result, failure == null ? written.outcome() : Outcomes.UNKNOWN));
    }
  }

  void decline(ShardResponse.Declined declined) {
    requester.decline(declined.id(), declined.reason());
  }

  /** Sends the open writes again soon, if the placement has a new generation or leader for them. */
  void follow(Placement placement) {
    NodeId leader =
        placement.shards().isEmpty()
            ? null
            : placement.shards().get(Dataflow.SINGLETON_SHARD).leader();
    if (placement.generation() != generation || !Objects.equals(leader, sequencer)) {
      generation = placement.generation();
      sequencer = leader;
      requester.resendWithin(RECOVERY);
    }
  }

  void tick() {
    requester.tick();
  }

  private CompletableFuture<byte[]> submit(WriteSender.Offer offer) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    onUse.run();
    requester.submit(
        new WriteSender(platform.network(), platform.clock(), feed, offer),
        Outcomes.UNKNOWN,
        answer);
    return answer;
  }
}
