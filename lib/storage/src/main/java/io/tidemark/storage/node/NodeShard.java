package io.tidemark.storage.node;

import io.tidemark.storage.Delta;
import io.tidemark.storage.Shard;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.shard.EpochState;
import io.tidemark.storage.shard.ShardState;
import io.tidemark.types.Stamp;
import org.jspecify.annotations.Nullable;

/** A shard as its users see it. An import of the whole shard puts another replica behind it. */
final class NodeShard implements Shard {
  private final NodeStore store;
  volatile StoredReplica replica;

  NodeShard(NodeStore store, StoredReplica replica) {
    this.store = store;
    this.replica = replica;
  }

  @Override
  public Stamp head() {
    return replica.state.head().stamp();
  }

  @Override
  public Stamp horizon() {
    return replica.state.recentEpochs().getFirst().stamp();
  }

  @Override
  public ShardWriter writer() {
    return replica.state.writer();
  }

  @Override
  public Delta seal(Stamp stamp) {
    Delta delta = replica.seal(stamp, store.retention());
    store.evictor.keepUp();
    return delta;
  }

  @Override
  public void apply(Delta delta) {
    replica.apply(delta, store.retention());
    store.evictor.keepUp();
  }

  @Override
  public void rollBackTo(long epoch) {
    replica.rollBackTo(epoch, store.retention());
  }

  @Override
  public @Nullable ShardReader snapshot(Stamp committed) {
    ShardState state = replica.state;
    EpochState epoch = state.find(committed);
    return epoch == null ? null : state.reader(epoch);
  }

  @Override
  public Export export(Stamp theirHead, Stamp committed) {
    StoredReplica source = replica;
    boolean theyAreAhead =
        theirHead.epoch() > committed.epoch() && source.state.find(theirHead) != null;
    return new Exporter(
        store, source, theirHead, source.committedFrom(theyAreAhead ? theirHead : committed));
  }

  @Override
  public Import beginImport() {
    return new Importer(store, this);
  }
}
