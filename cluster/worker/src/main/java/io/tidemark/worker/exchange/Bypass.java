package io.tidemark.worker.exchange;

import io.tidemark.dataflow.Dataflow.Parcel;
import io.tidemark.protocol.Assignment;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Takes the rows of one stage that would be too many for the relays straight to their receivers.
 * For each such message a notice goes through the relays, so the receiver knows to wait for it.
 */
final class Bypass {
  /** Stands for the bypass where a message names its hop. */
  static final int HOP = -1;

  /** What a whole group may send through its relay in one stage. */
  private static final long RELAYED_BYTES = 8 << 20;

  private final Network network;
  private final Assignment assignment;
  private final DataMessage.Leg leg;

  /** By sender, notices less messages, unless that is 0. Either may come first. */
  private final SortedMap<NodeId, Integer> owed = new TreeMap<>();

  private long roomBytes;

  Bypass(Network network, Assignment assignment, DataMessage.Leg leg) {
    this.network = network;
    this.assignment = assignment;
    this.leg = leg;
    // A group has about as many members as there are groups.
    int groups = assignment.grid().groups().size();
    roomBytes = groups == 0 ? Long.MAX_VALUE : RELAYED_BYTES / groups;
  }

  /** Sends to the receivers with the most rows until the rest fits. Returns that, with notices. */
  List<Parcel> divert(List<Parcel> parcels) {
    roomBytes -= bytesOf(parcels);
    if (roomBytes >= 0) {
      return parcels;
    }
    record Share(List<Parcel> parcels, long bytes) {}
    List<Share> shares =
        parcels.stream()
            .collect(Collectors.groupingBy(parcel -> assignment.leaders()[parcel.shard()]))
            .values()
            .stream()
            .map(ofOne -> new Share(ofOne, bytesOf(ofOne)))
            .sorted(Comparator.comparingLong(Share::bytes).reversed())
            .toList();
    int self = assignment.memberNodes().indexOf(network.self());
    List<Parcel> relayed = new ArrayList<>();
    for (Share share : shares) {
      if (roomBytes >= 0) {
        relayed.addAll(share.parcels);
        continue;
      }
      roomBytes += share.bytes;
      int shard = share.parcels.getFirst().shard();
      Parcels.Builder rows = new Parcels.Builder();
      share.parcels.forEach(parcel -> rows.add(parcel.stage(), parcel.shard(), parcel.rows()));
      network.send(
          assignment.leader(shard),
          Channel.DATA,
          new DataMessage.Rows(leg, rows.take(), 0, new BitSet()));
      relayed.add(new Parcel(~self, shard, new byte[0]));
    }
    return relayed;
  }

  /** A notice is a parcel that has, for its stage, the complement of its sender's position. */
  static boolean isNotice(int stage) {
    return stage < 0;
  }

  void noticed(int stage) {
    count(assignment.members().get(~stage).node(), 1);
  }

  void arrived(NodeId sender) {
    count(sender, -1);
  }

  /** Returns who still owes a message, provided that all notices are in. */
  List<NodeId> missing() {
    return List.copyOf(owed.keySet());
  }

  private void count(NodeId sender, int change) {
    owed.merge(sender, change, Integer::sum);
    owed.remove(sender, 0);
  }

  private static long bytesOf(List<Parcel> parcels) {
    long bytes = 0;
    for (Parcel parcel : parcels) {
      bytes += parcel.rows().length;
    }
    return bytes;
  }
}
