package io.tidemark.worker.epochs;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.protocol.Placement;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import io.tidemark.worker.DataMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** Sends one stage's output to the shards' leaders, and behind it one barrier to each member. */
final class Outbox {
  private final Network network;
  private final Placement placement;
  private final Stamp stamp;
  private final int stage;
  private final SortedMap<NodeId, List<Dataflow.Parcel>> waiting = new TreeMap<>();
  private final Map<NodeId, Integer> sent = new HashMap<>();

  Outbox(Network network, Placement placement, Stamp stamp, int stage) {
    this.network = network;
    this.placement = placement;
    this.stamp = stamp;
    this.stage = stage;
  }

  void add(List<Dataflow.Parcel> parcels) {
    for (Dataflow.Parcel parcel : parcels) {
      waiting
          .computeIfAbsent(placement.shards().get(parcel.shard()).leader(), _ -> new ArrayList<>())
          .add(parcel);
    }
  }

  /** Sends what has been added. */
  void flush() {
    List.copyOf(waiting.keySet()).forEach(node -> send(node, false));
  }

  /** Sends what has been added, with the barriers. */
  void finish() {
    placement.memberNodes().forEach(node -> send(node, true));
  }

  private void send(NodeId node, boolean last) {
    int count = sent.merge(node, 1, Integer::sum);
    List<Dataflow.Parcel> parcels = Objects.requireNonNullElse(waiting.remove(node), List.of());
    network.send(node, Channel.DATA, new DataMessage.Rows(stamp, stage, parcels, last ? count : 0));
  }
}
