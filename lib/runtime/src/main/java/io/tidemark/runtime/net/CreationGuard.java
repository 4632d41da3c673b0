package io.tidemark.runtime.net;

import io.tidemark.runtime.Channel;
import io.tidemark.types.NodeId;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps a node from talking to nodes of another {@link Creation} of its cluster. Safe from any
 * thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a socket cannot fail in a way that matters.
public final class CreationGuard {
  /** The channels on which coordinators call a node. */
  private static final Set<Channel> FROM_COORDINATORS =
      EnumSet.of(Channel.RAFT, Channel.MEMBERSHIP, Channel.WORKER, Channel.GATEWAY);

  /** What becomes of a connection. */
  enum Verdict {
    ACCEPTED,
    /** It has told this node more, so the node's own connections must be made anew. */
    ACCEPTED_WITH_NEWS,
    /** This node cannot tell yet. The peer may try again at once. */
    TOO_EARLY
  }

  private final Consumer<Creation> store;
  private final Map<io.netty.channel.Channel, Creation> accepted = new HashMap<>();
  private final Map<NodeId, Creation> heard = new HashMap<>();
  private volatile Creation creation;

  /** Takes what the node knows, and a way to make what it learns durable. */
  public CreationGuard(Creation creation, Consumer<Creation> store) {
    this.creation = creation;
    this.store = store;
  }

  public Creation creation() {
    return creation;
  }

  /** Returns what each node that has called knew, unless it was stopping. */
  public synchronized Map<NodeId, Creation> heard() {
    return Map.copyOf(heard);
  }

  /** Records facts durably, and drops the connections that contradict them. */
  public synchronized void learn(Creation facts) {
    Creation next = creation.with(facts);
    store.accept(next);
    creation = next;
    Map.copyOf(accepted)
        .forEach((socket, theirs) -> {
          if (next.contradicts(theirs)) {
            socket.close();
          }
        });
  }

  /**
   * Judges an incoming connection. A node with an empty folder takes its creation from a
   * coordinator, and not from one that is stopping: that may be what is left of a deleted cluster.
   *
   * @throws IllegalArgumentException with the reason, if the peer is of another creation
   */
  synchronized Verdict admit(Hello hello, io.netty.channel.Channel socket) {
    Creation theirs = hello.creation();
    if (!hello.stopping()) {
      heard.put(hello.from(), theirs);
    }
    if (creation.contradicts(theirs)) {
      throw new IllegalArgumentException(
          ("%s and %s belong to two clusters that were both created with the id %s. Stop what is"
                  + " left of the other cluster. To move a node, empty its data folder.")
              .formatted(hello.to(), hello.from(), hello.clusterId()));
    }
    boolean isNews = theirs.isKnown() && !creation.with(theirs).equals(creation);
    if (isNews) {
      if (!creation.isKnown()
          && (hello.stopping() || !FROM_COORDINATORS.contains(hello.channel()))) {
        return Verdict.TOO_EARLY;
      }
      learn(theirs);
    }
    accepted.put(socket, theirs);
    socket.closeFuture().addListener(_ -> forget(socket));
    return isNews ? Verdict.ACCEPTED_WITH_NEWS : Verdict.ACCEPTED;
  }

  private synchronized void forget(io.netty.channel.Channel socket) {
    accepted.remove(socket);
  }
}
