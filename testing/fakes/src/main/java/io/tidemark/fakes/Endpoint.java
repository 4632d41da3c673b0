package io.tidemark.fakes;

import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Receivers;
import io.tidemark.types.NodeId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/** One process's end of the simulated network. */
final class Endpoint implements Network {
  private final NodeId self;
  private final SimulatedProcess process;
  private final SimulatedNetwork network;
  private final Set<NodeId> known = new HashSet<>();
  private final Receivers receivers = new Receivers();

  Endpoint(NodeId self, SimulatedProcess process, SimulatedNetwork network) {
    this.self = self;
    this.process = process;
    this.network = network;
  }

  @Override
  public NodeId self() {
    return self;
  }

  @Override
  public void introduce(NodeId node, String address) {
    known.add(node);
  }

  @Override
  public void send(NodeId to, Channel channel, Object message) {
    if (process.hasEnded()) {
      return;
    }
    if (to.equals(self)) {
      receivers.deliver(self, channel, message);
    } else if (known.contains(to) || !network.requiresIntroductions()) {
      network.carry(new SimulatedNetwork.Envelope(self, to, channel, message));
    }
  }

  @Override
  public boolean isUnreachable(NodeId node, Channel channel) {
    return network.refusesConnections(node);
  }

  @Override
  public boolean isBusy(NodeId node, Channel channel) {
    return network.isBusy(node);
  }

  @Override
  public boolean isShortOfCpu() {
    return network.isShortOfCpu();
  }

  @Override
  public <M> void listen(
      Channel channel, Class<M> type, Executor executor, BiConsumer<NodeId, M> receiver) {
    receivers.add(channel, type, executor, receiver);
  }

  void receive(NodeId from, Channel channel, byte[] bytes) {
    process.run(() -> {
      known.add(from);
      receivers.deliver(from, channel, bytes, List.of());
    });
  }
}
