package io.tidemark.worker.exchange;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.protocol.ToCoordinator.Wait;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * One member's traffic in one epoch. A hop ends only when every message that was sent over it has
 * arrived, so a lost one stalls the epoch and never commits it short. Relaying does not wait for
 * this member's own progress, and is over by the time that its own input is complete.
 */
public final class Exchange {
  private final Network network;
  private final List<Routes.Hop> hops;
  private final Stamp stamp;
  private final Map<Integer, List<Passage>> passagesByStage = new HashMap<>();
  private final Map<Integer, Map<Integer, List<byte[]>>> parcelsByStage = new HashMap<>();

  /** One stage's output on one hop. */
  private record Passage(StageSender out, BarrierCollector tally, StageReceiver in) {}

  public Exchange(Network network, List<Routes.Hop> hops, Stamp stamp) {
    this.network = network;
    this.hops = hops;
    this.stamp = stamp;
  }

  /** Takes output of a stage of this member. */
  public void add(int stage, List<Dataflow.Parcel> parcels) {
    StageSender out = passages(stage).getFirst().out;
    parcels.forEach(parcel -> out.add(parcel.stage(), parcel.shard(), parcel.rows()));
  }

  /** Sends what has been added. */
  public void flush(int stage) {
    passages(stage).getFirst().out.flush();
  }

  /** Sends what has been added, and the barrier. */
  public void finish(int stage) {
    passages(stage).getFirst().out.finish();
  }

  public void receive(NodeId sender, DataMessage.Exchanged message) {
    List<Passage> passages = passages(message.leg().stage());
    int hop = message.leg().hop();
    Passage passage = passages.get(hop);
    StageSender onward = hop + 1 < passages.size() ? passages.get(hop + 1).out : null;
    switch (message) {
      case DataMessage.Rows rows -> {
        rows.parcels().forEach(onward == null ? this::keep : onward::add);
        passage.in.arrived(sender);
        if (rows.total() > 0) {
          passage.in.expect(sender, rows.total());
        }
      }
      case DataMessage.Sent sent -> passage.tally.add(sender, sent);
      case DataMessage.Due due -> passage.in.expect(sender, due.messages());
    }
    relayIfComplete(passages);
  }

  /** Returns whether all members' output of a stage has arrived. */
  public boolean isComplete(int stage) {
    return passages(stage).getLast().in.isComplete();
  }

  /** Returns the first thing that the output of a stage waits for here. */
  public Wait awaited(int stage) {
    int step = 2 * hops.size() * stage;
    for (Passage passage : passages(stage)) {
      for (List<NodeId> missing : List.of(passage.tally.missing(), passage.in.missing())) {
        if (!missing.isEmpty()) {
          return new Wait(step, missing);
        }
        step++;
      }
    }
    return Wait.NONE;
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

  private static void relayIfComplete(List<Passage> passages) {
    for (int hop = 1; hop < passages.size(); hop++) {
      if (!passages.get(hop).out.isFinished() && passages.get(hop - 1).in.isComplete()) {
        passages.get(hop).out.finish();
      }
    }
  }

  private List<Passage> passages(int stage) {
    List<Passage> passages = passagesByStage.get(stage);
    if (passages == null) {
      passages = IntStream.range(0, hops.size()).mapToObj(hop -> open(stage, hop)).toList();
      passagesByStage.put(stage, passages);
      // A member that relays for nobody has all that it will get.
      relayIfComplete(passages);
    }
    return passages;
  }

  private Passage open(int stage, int number) {
    Routes.Hop hop = hops.get(number);
    return new Passage(
        new StageSender(network, hop, new DataMessage.Leg(stamp, stage, number)),
        new BarrierCollector(network, hop.own()),
        new StageReceiver(hop.heard()));
  }
}
