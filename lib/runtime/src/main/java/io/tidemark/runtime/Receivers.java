package io.tidemark.runtime;

import io.tidemark.runtime.message.MessageCodec;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/** Who listens on each channel of one {@link Network}. Safe from any thread. */
public final class Receivers {
  private record Receiver<M>(Class<M> type, Executor executor, BiConsumer<NodeId, M> consumer) {
    void accept(NodeId from, Object message) {
      M typed = type.cast(message);
      executor.execute(() -> consumer.accept(from, typed));
    }
  }

  private final Map<Channel, Receiver<?>> receivers = new ConcurrentHashMap<>();

  public <M> void add(
      Channel channel, Class<M> type, Executor executor, BiConsumer<NodeId, M> consumer) {
    if (receivers.putIfAbsent(channel, new Receiver<>(type, executor, consumer)) != null) {
      throw new IllegalStateException(channel + " already has a receiver");
    }
  }

  /** Hands the message over as it is. It is lost if nobody listens. */
  public void deliver(NodeId from, Channel channel, Object message) {
    Receiver<?> receiver = receivers.get(channel);
    if (receiver != null) {
      receiver.accept(from, message);
    }
  }

  /** Decodes the message on this thread and hands it over. It is lost if nobody listens. */
  public void deliver(NodeId from, Channel channel, byte[] body, List<byte[]> attachments) {
    Receiver<?> receiver = receivers.get(channel);
    if (receiver != null) {
      receiver.accept(from, MessageCodec.decode(body, attachments, receiver.type()));
    }
  }
}
