package io.tidemark.fakes;

import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Codec;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/** One process's end of the simulated network. */
final class Endpoint implements Network {
  private record Listener<M>(Class<M> type, Executor executor, BiConsumer<NodeId, M> receiver) {
    void deliver(NodeId from, Object message) {
      M typed = type.cast(message);
      executor.execute(() -> receiver.accept(from, typed));
    }
  }

  private final NodeId self;
  private final SimulatedProcess process;
  private final SimulatedNetwork network;
  private final Set<NodeId> known = new HashSet<>();
  private final Map<Channel, Listener<?>> listeners = new EnumMap<>(Channel.class);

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
      Listener<?> listener = listeners.get(channel);
      if (listener != null) {
        listener.deliver(self, message);
      }
    } else if (known.contains(to) || !network.requiresIntroductions()) {
      network.carry(new SimulatedNetwork.Envelope(self, to, channel, message));
    }
  }

  @Override
  public <M> void listen(
      Channel channel, Class<M> type, Executor executor, BiConsumer<NodeId, M> receiver) {
    if (listeners.putIfAbsent(channel, new Listener<>(type, executor, receiver)) != null) {
      throw new IllegalStateException(channel + " already has a receiver");
    }
  }

  void receive(NodeId from, Channel channel, byte[] bytes) {
    process.run(() -> {
      known.add(from);
      Listener<?> listener = listeners.get(channel);
      if (listener != null) {
        listener.deliver(from, Codec.decode(bytes, listener.type()));
      }
    });
  }
}
