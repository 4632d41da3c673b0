package io.tidemark.storage.node;

import io.tidemark.storage.Delta;
import io.tidemark.storage.Shard;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.file.LogRecord;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.storage.shard.DeltaFilter;
import io.tidemark.storage.shard.EpochState;
import io.tidemark.storage.shard.Horizon;
import io.tidemark.storage.shard.ShardState;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A shard as its users see it. An import of the whole shard puts another replica behind it. */
final class NodeShard implements Shard {
  private final NodeStore store;
  volatile StoredReplica replica;

  /** What imports have replaced while queries were reading it, oldest first. */
  private volatile List<ShardState> superseded = List.of();

  NodeShard(NodeStore store, StoredReplica replica) {
    this.store = store;
    this.replica = restricted(replica, store);
  }

  synchronized void replace(StoredReplica next) {
    superseded = Stream.concat(superseded.stream(), Stream.of(replica.state)).toList();
    replica = restricted(next, store);
    closeUnused();
  }

  synchronized void closeUnused() {
    LongPredicate isInUse = store.retention().isInUse();
    List<ShardState> all = superseded;
    superseded = all.stream().filter(state -> state.hasAny(isInUse)).toList();
    all.stream().filter(state -> !superseded.contains(state)).forEach(ShardState::close);
  }

  synchronized void close() {
    superseded.forEach(ShardState::close);
    replica.state.close();
  }

  private static StoredReplica restricted(StoredReplica replica, NodeStore store) {
    if (store.isServed != null) {
      replica.state.restrictReads(store.isServed);
    }
    return replica;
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
  public List<Stamp> epochs() {
    return replica.state.stamps();
  }

  @Override
  public ShardWriter writer() {
    return replica.state.writer();
  }

  @Override
  public LeaderMemory newLeaderMemory() {
    return replica.state.newLeaderMemory();
  }

  @Override
  public void offerLeaderMemory(TableId table, LeaderMemory memory) {
    replica.state.offerLeaderMemory(table, memory);
  }

  @Override
  public Delta seal(Stamp stamp) {
    Delta delta = replica.seal(stamp, store.retention());
    store.evictor.keepUp();
    return delta;
  }

  @Override
  public void apply(Delta delta) {
    replica.apply(
        new Delta(delta.shard(), delta.predecessor(), delta.stamp(), kept(delta.changes())),
        store.retention());
    store.evictor.keepUp();
  }

  /** Takes in a record of another node's log, which knows nothing of a serving node's queries. */
  void copy(LogRecord.Append record) {
    Horizon horizon =
        store.isServed == null ? record.horizon() : record.horizon().sparing(store.retention());
    replica.copy(
        new LogRecord.Append(
            record.replica(),
            record.previous(),
            record.predecessor(),
            record.stamp(),
            horizon,
            kept(record.changes())));
    store.evictor.keepUp();
  }

  private byte[] kept(byte[] changes) {
    return store.isServed == null ? changes : DeltaFilter.keep(changes, store.isServed);
  }

  @Override
  public void rollBackTo(long epoch) {
    replica.rollBackTo(epoch, store.retention());
  }

  @Override
  public @Nullable ShardReader snapshot(Stamp committed) {
    ShardState state = replica.state;
    List<ShardState> earlier = superseded;
    for (int i = 0; i < earlier.size(); i++) {
      EpochState epoch = earlier.get(i).find(committed);
      if (epoch != null) {
        return earlier.get(i).reader(epoch, earlier);
      }
    }
    EpochState epoch = state.find(committed);
    return epoch == null ? null : state.reader(epoch, earlier);
  }

  @Override
  public Export export(Stamp theirHead, Stamp committed) {
    return export(theirHead, committed, 0);
  }

  @Override
  public Export exportQuickest(Stamp theirHead, Stamp committed) {
    return export(theirHead, committed, replica.usualDeltaBytes);
  }

  private Export export(Stamp theirHead, Stamp committed, long deltaBytes) {
    StoredReplica source = replica;
    boolean theyAreAhead =
        theirHead.epoch() > committed.epoch() && source.state.find(theirHead) != null;
    return new Exporter(
        store,
        source,
        theirHead,
        source.committedFrom(theyAreAhead ? theirHead : committed),
        deltaBytes);
  }

  @Override
  public Import beginImport() {
    return new Importer(store, this, _ -> true);
  }

  @Override
  public Import beginReplay(long lastEpoch) {
    return new Importer(store, this, epoch -> epoch > head().epoch() && epoch <= lastEpoch);
  }
}
