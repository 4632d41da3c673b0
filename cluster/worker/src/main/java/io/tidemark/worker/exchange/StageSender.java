package io.tidemark.worker.exchange;

import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Sends one stage's rows over one hop, and behind them its barrier. */
final class StageSender {
  private final Network network;
  private final Routes.Hop hop;
  private final DataMessage.Leg leg;
  private final boolean relays;
  private final Parcels.Builder[] waiting;
  private final int[] sent;
  private boolean finished;

  StageSender(Network network, Routes.Hop hop, DataMessage.Leg leg, boolean relays) {
    this.relays = relays;
    this.network = network;
    this.hop = hop;
    this.leg = leg;
    sent = new int[hop.receivers().size()];
    waiting = new Parcels.Builder[sent.length];
    Arrays.setAll(waiting, _ -> new Parcels.Builder());
  }

  void add(int stage, int shard, byte[] rows) {
    waiting[hop.receiverByLeader()[hop.leaders()[shard]]].add(stage, shard, rows);
  }

  void flush(boolean overflows) {
    send(false, new BitSet(), overflows);
  }

  void finish(BitSet busyStages, boolean overflows) {
    finished = true;
    send(true, (BitSet) busyStages.clone(), overflows);
  }

  /** Returns whether it passes on what the hop before brings. */
  boolean relays() {
    return relays;
  }

  boolean isFinished() {
    return finished;
  }

  private void send(boolean withBarriers, BitSet busyStages, boolean overflows) {
    List<NodeId> receivers = hop.receivers();
    // Each sender starts behind itself, so that not all of them turn to one receiver at once.
    int first = receivers.indexOf(network.self()) + 1;
    for (int turn = 0; turn < sent.length; turn++) {
      int i = (first + turn) % sent.length;
      if (withBarriers || !waiting[i].isEmpty()) {
        sent[i]++;
        Parcels parcels = waiting[i].take();
        if (relays) {
          parcels = parcels.joined(hop.leaders().length);
        }
        network.send(
            receivers.get(i),
            Channel.DATA,
            new DataMessage.Rows(leg, parcels, withBarriers ? sent[i] : 0, busyStages, overflows));
      }
    }
  }
}
