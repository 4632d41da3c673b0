package io.tidemark.worker;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.query.ShardRequests;
import io.tidemark.storage.Shard;
import io.tidemark.types.NodeId;
import io.tidemark.worker.context.GenerationScope;
import io.tidemark.worker.context.Lane;
import io.tidemark.worker.context.WorkerContext;
import io.tidemark.worker.epochs.EpochPipeline;
import io.tidemark.worker.exchange.DataMessage;
import io.tidemark.worker.exchange.Retransmitter;
import io.tidemark.worker.replicas.Feeds;
import io.tidemark.worker.replicas.ReplicaManager;
import io.tidemark.worker.replicas.Transfers;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A worker in one generation: it rolls its replicas back to the base, and then takes part. */
final class Generation {
  private final WorkerContext context;
  private final ShardRequests requests;
  private final Transfers transfers;
  private final Feeds feeds;
  private final Retransmitter data;
  private final ComingLeads comingLeads;
  private Placement placement;
  private @Nullable ReplicaManager replicas;
  private @Nullable EpochPipeline pipeline;

  Generation(
      WorkerContext context,
      Placement placement,
      ShardRequests requests,
      Transfers transfers,
      Feeds feeds,
      Retransmitter data) {
    this.data = data;
    this.feeds = feeds;
    this.context = context;
    this.placement = placement;
    this.requests = requests;
    this.transfers = transfers;
    comingLeads = new ComingLeads(context);
  }

  long number() {
    return placement.generation();
  }

  GenerationScope scope() {
    return context.scope();
  }

  Transfers transfers() {
    return transfers;
  }

  /** Returns null until the rollback is on disk. */
  @Nullable ReplicaManager replicas() {
    return replicas;
  }

  /** Rolls back and starts. Nothing of an earlier generation may still be running. */
  void enter(long incarnation, Runnable onBaseMissing) {
    Placement entered = placement;
    boolean member =
        entered.members().stream()
            .anyMatch(
                other -> other.node().equals(context.self()) && other.incarnation() == incarnation);
    int[] shards = context.store().shards().stream().toArray();
    int lanes = context.lanes().size();
    int[] lanesLeft = {lanes};
    for (int i = 0; i < lanes; i++) {
      int index = i;
      Lane lane = context.lanes().get(index);
      scope()
          .run(
              lane.loop(),
              () -> {
                for (int next = index; next < shards.length; next += lanes) {
                  rollBack(entered, shards[next]);
                }
                if (!member) {
                  lane.workerSources().clear();
                }
                scope()
                    .onControlLoop(() -> {
                      if (--lanesLeft[0] == 0) {
                        scope()
                            .afterSync(
                                context.store(), () -> start(incarnation, member, onBaseMissing));
                      }
                    });
              });
    }
  }

  void place(Placement next) {
    comingLeads.lost(
        shard -> leads(shard) && !next.shards().get(shard).leader().equals(context.self()));
    placement = next;
    if (replicas != null) {
      replicas.place(next);
    }
    if (!leads(Dataflow.SINGLETON_SHARD)) {
      dropWaitingWrites();
    }
  }

  /** Does what is due by time. */
  void tick() {
    data.tick(placement.grid().timings());
    comingLeads.tick(this::leads);
    if (replicas != null) {
      replicas.tick();
    }
  }

  /** Stops its tasks, and gives back the memory that it has reserved. */
  void end() {
    scope().end();
    dropWaitingWrites();
    comingLeads.close();
    data.close();
  }

  /** Their gateways send them again. */
  private void dropWaitingWrites() {
    if (pipeline != null) {
      pipeline.dropWaitingWrites();
    }
  }

  void receive(ToWorker.Barrier barrier) {
    if (pipeline != null && barrier.next().stamp().generation() == number()) {
      pipeline.receive(barrier);
    }
  }

  void receive(NodeId sender, DataMessage message) {
    if (message.stamp().generation() != number()) {
      return;
    }
    switch (data.receive(sender, message)) {
      case null -> {}
      case DataMessage.Rows rows -> {
        if (pipeline != null) {
          pipeline.receive(sender, rows);
        }
      }
      case DataMessage.Deltas deltas -> {
        if (replicas != null) {
          replicas.receive(deltas.deltas());
        }
      }
    }
  }

  void receive(NodeId gateway, ShardRequest.Write write) {
    if (pipeline != null && leads(Dataflow.SINGLETON_SHARD)) {
      pipeline.receive(gateway, write);
    }
  }

  void receive(NodeId coordinator, ToWorker.PrepareLeads order) {
    if (replicas != null) {
      scope().contained(() -> comingLeads.receive(coordinator, order)).run();
    }
  }

  void committed(ToWorker.Committed notice) {
    if (notice.generation() != number() || replicas == null) {
      return;
    }
    replicas.committed(notice);
    comingLeads.committed(notice.stamp());
    data.committed(notice.stamp().epoch());
    if (pipeline != null) {
      pipeline.committed(notice.stamp().epoch());
    }
  }

  ToCoordinator.Work work() {
    if (replicas == null) {
      return ToCoordinator.Work.idle(0, List.of());
    }
    return pipeline == null
        ? ToCoordinator.Work.idle(number(), replicas.awaitedLeaders())
        : pipeline.work(replicas.awaitedLeaders(), replicas.owedStep());
  }

  private boolean leads(int shard) {
    return placement.shards().get(shard).leader().equals(context.self());
  }

  private void rollBack(Placement entered, int shard) {
    Shard replica = context.shard(shard);
    long surviving = entered.survivingEpoch(replica.head());
    if (surviving == 0) {
      context.store().create(shard);
    } else {
      replica.rollBackTo(surviving);
    }
  }

  private void start(long incarnation, boolean member, Runnable onBaseMissing) {
    ReplicaManager started = new ReplicaManager(context, placement, transfers);
    replicas = started;
    started.whenDeltasPass(feeds::forward);
    boolean holdsBase =
        IntStream.range(0, placement.shards().size())
            .filter(shard -> member && leads(shard))
            .allMatch(shard -> context.shard(shard).head().equals(placement.base()));
    if (holdsBase) {
      pipeline = new EpochPipeline(context, placement, incarnation, requests, started);
      started.whenApplied(pipeline::advance);
    } else {
      onBaseMissing.run();
    }
    context.statusChanged().run();
  }
}
