package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.exchange.Outbox;
import io.tidemark.dataflow.graph.Schedule;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Catalog;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** One thread's dataflow. */
public final class Lane implements Dataflow {
  private static final Batch ONE_EMPTY_ROW = new Batch(new Vector[0], 1);

  private final Catalog catalog;
  private final Schedule schedule;
  private final Wiring wiring;

  public Lane(Catalog catalog, Schedule schedule, int shardCount) {
    this.catalog = catalog;
    this.schedule = schedule;
    wiring = new Wiring(schedule, shardCount);
  }

  @Override
  public int lastStage() {
    return schedule.lastStage();
  }

  @Override
  public BitSet columnsRead(RelationId source) {
    return schedule.columnsRead(source);
  }

  @Override
  public void ingest(RelationId source, Batch events, Predicate<RelationId> views) {
    Audience audience = wiring.sources.get(source);
    if (audience != null && audience.tuneIn(views)) {
      audience.publish(events);
    }
  }

  @Override
  public void tableChanged(RelationId table, Batch changes, Backfill backfill) {
    Audience audience = wiring.tables.get(table);
    if (audience != null && audience.tuneIn(backfill, SINGLETON_SHARD, Phase.LIVE)) {
      audience.publish(changes);
    }
  }

  @Override
  public void runStage(
      int stage, int shard, List<byte[]> parcels, ShardWriter state, EpochContext epoch) {
    wiring.inbox.open(parcels);
    if (stage == Schedule.FIRST_SHARD_STAGE && shard == SINGLETON_SHARD) {
      loadTablesAndConstants(state, epoch.backfill());
    }
    for (Station station : wiring.stations) {
      if (station.task.stage() == stage) {
        station.run(shard, wiring.inbox, state, epoch.backfill());
      }
    }
  }

  private void loadTablesAndConstants(ShardWriter state, Backfill backfill) {
    wiring.tables.forEach((table, audience) -> {
      if (audience.tuneIn(backfill, SINGLETON_SHARD, Phase.LOADING)) {
        StoredRows.of(StoredLayout.of(catalog, table)).load(state, audience);
      }
    });
    if (wiring.constants.tuneIn(backfill, SINGLETON_SHARD, Phase.LOADING)) {
      wiring.constants.publish(ONE_EMPTY_ROW);
    }
  }

  @Override
  public long pendingBytes() {
    return wiring.combiners.stream().mapToLong(Combiner::pendingBytes).sum()
        + wiring.outboxes.stream().mapToLong(Outbox::pendingBytes).sum();
  }

  @Override
  public Output flush() {
    wiring.combiners.forEach(Combiner::drain);
    List<Parcel> parcels = new ArrayList<>();
    wiring.outboxes.forEach(outbox -> outbox.drainTo(parcels));
    return new Output(parcels, wiring.errors.drain());
  }
}
