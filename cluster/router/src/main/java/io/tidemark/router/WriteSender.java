package io.tidemark.router;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one write to the leader of users' tables, each time that it is due. If a node fails while
 * it has a large write, the write may be the cause, so the next leader is only asked for its
 * outcome.
 */
final class WriteSender implements Consumer<RequestId> {
  private static final int LARGE_BYTES = 1 << 20;

  private final Network network;
  private final EpochFeed feed;
  private final byte[] request;
  private final @Nullable RelationId build;
  private @Nullable NodeId receiver;
  private long generation;
  private boolean withdrawn;

  WriteSender(Network network, EpochFeed feed, byte[] request, @Nullable RelationId build) {
    this.build = build;
    this.network = network;
    this.feed = feed;
    this.request = request;
  }

  @Override
  public void accept(RequestId id) {
    Placement placement = feed.placement();
    withdrawn |=
        request.length > LARGE_BYTES
            && receiver != null
            && placement.generation() != generation
            && !placement.memberNodes().contains(receiver);
    receiver = placement.shards().get(Dataflow.SINGLETON_SHARD).leader();
    generation = placement.generation();
    network.send(
        receiver,
        Channel.REQUEST,
        withdrawn ? ShardRequest.Write.withdrawal(id) : new ShardRequest.Write(id, request, build));
  }
}
