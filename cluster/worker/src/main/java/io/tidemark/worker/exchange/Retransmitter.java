package io.tidemark.worker.exchange;

import io.tidemark.protocol.Timings;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One generation's network, on which lost rows and deltas are sent again, so that a broken
 * connection need not roll the epoch back. It numbers them, and keeps them until their commit as
 * far as there is room. If that commit is late, it tells each receiver how many there were. None is
 * delivered twice. The data channel belongs to the control loop, and the others pass through.
 */
public final class Retransmitter implements Network {
  private final Network network;
  private final Clock clock;
  private final MemoryPool memory;
  private final LongConsumer sentBytes;
  private final NavigableMap<Long, Traffic> epochs = new TreeMap<>();
  private long committedEpoch;

  /** One epoch's messages. */
  private static final class Traffic {
    final Stamp stamp;

    /** By number, with null for those that there was no room to keep. */
    final Map<NodeId, List<@Nullable DataMessage>> sent = new LinkedHashMap<>();

    final Map<NodeId, BitSet> received = new HashMap<>();

    /** How many each sender has said that it sent, since the last tick. */
    final Map<NodeId, Integer> announced = new LinkedHashMap<>();

    long keptBytes;
    long sentNanos;

    Traffic(Stamp stamp) {
      this.stamp = stamp;
    }

    BitSet receivedFrom(NodeId sender) {
      return received.computeIfAbsent(sender, _ -> new BitSet());
    }
  }

  /** Also tells {@code sentBytes} the size of each payload for another worker. */
  public Retransmitter(Network network, Clock clock, MemoryPool memory, LongConsumer sentBytes) {
    this.sentBytes = sentBytes;
    this.network = network;
    this.clock = clock;
    this.memory = memory;
  }

  @Override
  public void send(NodeId to, Channel channel, Object message) {
    if (!(message instanceof DataMessage.Payload payload)) {
      network.send(to, channel, message);
      return;
    }
    Traffic traffic = traffic(payload.stamp());
    if (traffic == null) {
      return;
    }
    List<@Nullable DataMessage> sent = traffic.sent.computeIfAbsent(to, _ -> new ArrayList<>());
    DataMessage numbered = new DataMessage.Numbered(sent.size(), payload);
    long bytes = payload.heapBytes();
    sentBytes.accept(to.equals(self()) ? 0 : bytes);
    boolean isKept = !to.equals(self()) && memory.tryReserve(bytes);
    sent.add(isKept ? numbered : null);
    traffic.keptBytes += isKept ? bytes : 0;
    traffic.sentNanos = clock.nanos();
    network.send(to, channel, numbered);
  }

  /** Takes a message of this generation, and returns what it brings that is new. */
  public DataMessage.@Nullable Payload receive(NodeId from, DataMessage message) {

    Traffic traffic = traffic(message.stamp());
    if (message instanceof DataMessage.Numbered(int number, DataMessage.Payload payload)) {
      if (traffic == null) {
        // A replica that no commit waits for may still need these, and ignores any that it has.
        return payload instanceof DataMessage.Deltas ? payload : null;
      }
      boolean isNew = !traffic.receivedFrom(from).get(number);
      traffic.receivedFrom(from).set(number);
      return isNew ? payload : null;
    }
    if (traffic != null && message instanceof DataMessage.Sent(_, int count)) {
      traffic.announced.merge(from, count, Math::max);
      askForMissing(traffic, from, count);
    } else if (traffic != null && message instanceof DataMessage.Missing(_, BitSet numbers)) {
      List<@Nullable DataMessage> sent = traffic.sent.computeIfAbsent(from, _ -> new ArrayList<>());
      for (int number : numbers.get(0, sent.size()).stream().toArray()) {
        DataMessage kept = sent.get(number);
        if (kept != null) {
          network.send(from, Channel.DATA, kept);
        }
      }
    }
    return null;
  }

  private void askForMissing(Traffic traffic, NodeId sender, int count) {
    BitSet missing = new BitSet();
    missing.set(0, count);
    missing.andNot(traffic.receivedFrom(sender));
    if (!missing.isEmpty()) {
      network.send(sender, Channel.DATA, new DataMessage.Missing(traffic.stamp, missing));
    }
  }

  /**
   * Tells the receivers of each epoch that is late what they should have, and asks again for what
   * is known to be missing here.
   */
  public void tick(Timings timings) {
    for (Traffic traffic : epochs.values()) {
      traffic.announced.forEach((sender, count) -> askForMissing(traffic, sender, count));
      // Only once for each announcement, or repeats would pile up behind a slow link.
      traffic.announced.clear();
      if (clock.nanos() - traffic.sentNanos > 2 * timings.resend().toNanos()) {
        traffic.sentNanos = clock.nanos();
        traffic.sent.forEach((to, sent) ->
            network.send(to, Channel.DATA, new DataMessage.Sent(traffic.stamp, sent.size())));
      }
    }
  }

  /** Forgets the messages up to this epoch. */
  public void committed(long epoch) {
    committedEpoch = Math.max(committedEpoch, epoch);
    while (!epochs.isEmpty() && epochs.firstKey() <= committedEpoch) {
      memory.release(epochs.pollFirstEntry().getValue().keptBytes);
    }
  }

  /** Gives all memory back, because the generation has ended. */
  public void close() {
    committed(Long.MAX_VALUE);
  }

  /** Returns null for an epoch that has committed. */
  private @Nullable Traffic traffic(Stamp stamp) {
    // The notices of commits may be lost too.
    committed(stamp.epoch() - Timings.EPOCHS_IN_FLIGHT - 1);
    return stamp.epoch() <= committedEpoch
        ? null
        : epochs.computeIfAbsent(stamp.epoch(), _ -> new Traffic(stamp));
  }

  @Override
  public NodeId self() {
    return network.self();
  }

  @Override
  public void introduce(NodeId node, String address) {
    network.introduce(node, address);
  }

  @Override
  public boolean isUnreachable(NodeId node, Channel channel) {
    return network.isUnreachable(node, channel);
  }

  @Override
  public <M> void listen(
      Channel channel, Class<M> type, Executor executor, BiConsumer<NodeId, M> receiver) {
    network.listen(channel, type, executor, receiver);
  }
}
