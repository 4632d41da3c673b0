package io.tidemark.worker.exchange;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.protocol.ToCoordinator.Wait;
import io.tidemark.runtime.Network;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One member's traffic in one epoch. A hop ends only when every message that was sent over it has
 * arrived, so a lost one stalls the epoch and never commits it short. Relaying does not wait for
 * this member's own progress, and a stage is complete here only once that is over.
 *
 * <p>Each barrier also names the stages that its sender knows to have work. A stage is skipped only
 * if the word of every member has reached every other, and none has named it.
 *
 * <p>Rows that would be too many for a group's first relay wait for a {@link Round#OVERFLOW}. The
 * first round's barriers tell all members of it, and each joins it when its own first round ends.
 */
public final class Exchange {
  private final Network network;
  private final Routes routes;
  private final Stamp stamp;
  private final BitSet busyStages = new BitSet();
  private final Map<Integer, Traffic> trafficByStage = new HashMap<>();
  private final Map<Integer, Map<Integer, List<byte[]>>> parcelsByStage = new HashMap<>();

  /** One stage's output on one hop. */
  private record Passage(StageSender out, StageReceiver in) {}

  /** One stage's output on all its hops. */
  private final class Traffic {
    final int stage;
    final List<Passage> passages = new ArrayList<>();
    long roomBytes;
    boolean overflows;

    Traffic(int stage) {
      this.stage = stage;
      roomBytes = routes.firstRoundBytes(stage);
      addRound(routes.hops(stage));
    }

    void overflow() {
      if (!overflows) {
        overflows = true;
        addRound(routes.overflowHops(stage));
      }
    }

    private void addRound(List<Routes.Hop> hops) {
      int first = passages.size();
      for (Routes.Hop hop : hops) {
        DataMessage.Leg leg = new DataMessage.Leg(stamp, stage, passages.size());
        passages.add(
            new Passage(
                new StageSender(network, hop, leg, leg.hop() > first),
                new StageReceiver(hop.senders())));
      }
    }
  }

  public Exchange(Network network, Routes routes, Stamp stamp) {
    this.network = network;
    this.routes = routes;
    this.stamp = stamp;
  }

  public Routes routes() {
    return routes;
  }

  /** Names the stages that have work here even without rows, before stage 1 is finished. */
  public void addBusyStages(BitSet stages) {
    busyStages.or(stages);
  }

  /** Returns the stage that follows a complete one. Any between them have no work anywhere. */
  public int stageAfter(int complete) {
    int busy = busyStages.nextSetBit(complete + 1);
    if (!routes.informsAll(complete)) {
      return complete + 1;
    }
    return busy < 0 ? routes.lastStage() : busy;
  }

  /** Takes output of a stage of this member. */
  public void add(int stage, List<Dataflow.Parcel> parcels) {
    Traffic traffic = traffic(stage);
    for (Dataflow.Parcel parcel : parcels) {
      if (parcel.stage() <= stage || !routes.leadsTo(stage, parcel.shard())) {
        throw new InvariantViolation(
            "stage %d has made rows for stage %d of shard %d, which does not wait for them"
                .formatted(stage, parcel.stage(), parcel.shard()));
      }
      busyStages.set(parcel.stage());
      traffic.roomBytes -= parcel.rows().length;
    }
    int hop = 0;
    if (traffic.roomBytes < 0) {
      traffic.overflow();
      hop = routes.hops(stage).size();
    }
    StageSender out = traffic.passages.get(hop).out;
    for (Dataflow.Parcel parcel : parcels) {
      out.add(parcel.stage(), parcel.shard(), parcel.rows());
    }
  }

  /** Sends what has been added. */
  public void flush(int stage) {
    Traffic traffic = traffic(stage);
    for (Passage passage : traffic.passages) {
      if (!passage.out.relays()) {
        passage.out.flush(traffic.overflows);
      }
    }
  }

  /** Sends what has been added, and the barrier. */
  public void finish(int stage) {
    Traffic traffic = traffic(stage);
    traffic.passages.getFirst().out.finish(busyStages, traffic.overflows);
  }

  public void receive(NodeId sender, DataMessage.Rows rows) {
    Traffic traffic = traffic(rows.leg().stage());
    busyStages.or(rows.busyStages());
    if (rows.overflows()) {
      traffic.overflow();
    }
    int hop = rows.leg().hop();
    List<Passage> passages = traffic.passages;
    if (hop + 1 < passages.size() && passages.get(hop + 1).out.relays()) {
      rows.parcels().forEach(passages.get(hop + 1).out::add);
    } else {
      rows.parcels().forEach(this::keep);
    }
    passages.get(hop).in.arrived(sender);
    if (rows.total() > 0) {
      passages.get(hop).in.expect(sender, rows.total());
    }
    relayIfComplete(traffic);
  }

  /** Returns whether all output of a stage that is for this member, or passes it, has arrived. */
  public boolean isComplete(int stage) {
    for (Passage passage : traffic(stage).passages) {
      if (!passage.in.isComplete()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the first thing that the output of a stage waits for here. */
  public Wait awaited(int stage) {
    int step = (Routes.MOST_HOPS + 1) * stage;
    for (Passage passage : traffic(stage).passages) {
      if (!passage.in.isComplete()) {
        return new Wait(step, passage.in.missing());
      }
      step++;
    }
    return new Wait(step, List.of());
  }

  /** Removes and returns a stage's input, by shard. */
  public Map<Integer, List<byte[]>> take(int stage) {
    return Objects.requireNonNullElse(parcelsByStage.remove(stage), Map.of());
  }

  private void keep(int stage, int shard, byte[] rows) {
    parcelsByStage
        .computeIfAbsent(stage, _ -> new HashMap<>())
        .computeIfAbsent(shard, _ -> new ArrayList<>())
        .add(rows);
  }

  private void relayIfComplete(Traffic traffic) {
    List<Passage> passages = traffic.passages;
    for (int hop = 1; hop < passages.size(); hop++) {
      if (!passages.get(hop).out.isFinished() && passages.get(hop - 1).in.isComplete()) {
        passages.get(hop).out.finish(busyStages, traffic.overflows);
      }
    }
  }

  private Traffic traffic(int stage) {
    return trafficByStage.computeIfAbsent(stage, Traffic::new);
  }
}
