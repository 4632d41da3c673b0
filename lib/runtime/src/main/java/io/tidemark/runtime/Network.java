package io.tidemark.runtime;

import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Messages between nodes. Any message may be lost or late. None is changed or delivered twice. The
 * protocols do not rely on order, although a healthy connection keeps it.
 */
public interface Network {
  /** A thread that has been {@linkplain #isBusy busy} for this long is taken to hang. */
  Duration LONGEST_BUSY = Duration.ofSeconds(10);

  /**
   * While this node is {@linkplain #isShortOfCpu short of CPU time}, others may be silent for this
   * long.
   */
  Duration STARVED_SILENCE = Duration.ofSeconds(4);

  NodeId self();

  /**
   * Says where a node listens, as {@code host:port}. A node that connects introduces itself. If the
   * node does not answer there, its earlier addresses are tried too.
   */
  void introduce(NodeId node, String address);

  /**
   * Sends without blocking, from any thread. The message is dropped if the node is unknown or
   * unreachable, or if too many bytes already wait for it. Nobody may change it afterwards: one
   * that a node sends to itself is handed over as it is.
   *
   * @param message of the type that the receiver {@linkplain #listen listens} for
   */
  void send(NodeId to, Channel channel, Object message);

  /** Sends one message to several nodes, which needs it to be encoded only once. */
  default void sendToAll(Collection<NodeId> nodes, Channel channel, Object message) {
    nodes.forEach(to -> send(to, channel, message));
  }

  /** Returns whether the latest attempt to connect to the node failed. This is only a hint. */
  boolean isUnreachable(NodeId node, Channel channel);

  /**
   * Returns whether a silent node has just said that the thread which reads a channel is computing,
   * and so will come to its messages later. The call also asks the node, so begin to call it half a
   * second before the answer matters.
   */
  default boolean isBusy(NodeId node, Channel channel) {
    return false;
  }

  /**
   * Returns whether this node's threads have lately waited long for a CPU behind other processes.
   * Nodes that share its processors may then be too starved even to say that they are busy, and
   * their messages may lie unread here. The call also measures, so begin to call it half a second
   * before the answer matters.
   */
  default boolean isShortOfCpu() {
    return false;
  }

  /**
   * Hands the channel's messages to the receiver, on the executor. Each channel has one receiver.
   */
  <M> void listen(
      Channel channel, Class<M> type, Executor executor, BiConsumer<NodeId, M> receiver);
}
