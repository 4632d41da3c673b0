package io.tidemark.router;

import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiConsumer;

/**
 * Divides reads among few workers, because a message costs many times what a read does. It is the
 * greedy set cover: the worker that can answer the most of what is left gets all of that.
 */
final class ReplicaCover<R> {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private final long salt;
  private final Map<NodeId, Candidate<R>> candidates = new LinkedHashMap<>();

  private static final class Item<R> {
    final R read;
    boolean taken;

    Item(R read) {
      this.read = read;
    }
  }

  private record Candidate<R>(NodeId worker, long rank, List<Item<R>> items)
      implements Comparable<Candidate<R>> {
    @Override
    public int compareTo(Candidate<R> other) {
      int order = other.items.size() - items.size();
      return order != 0 ? order : Long.compare(rank, other.rank);
    }
  }

  /** Takes a number that breaks ties, and so should differ from one cover to the next. */
  ReplicaCover(long salt) {
    this.salt = salt;
  }

  /** Adds a read that any one of the workers can answer. */
  void add(R read, List<NodeId> workers) {
    Item<R> item = new Item<>(read);
    for (NodeId worker : workers) {
      candidates.computeIfAbsent(worker, this::newCandidate).items.add(item);
    }
  }

  /** Gives each chosen worker its reads, in the order in which they were added. Call it once. */
  void assign(BiConsumer<NodeId, List<R>> taker) {
    Queue<Candidate<R>> queue = new PriorityQueue<>(candidates.values());
    for (Candidate<R> best = queue.poll(); best != null; best = queue.poll()) {
      if (!best.items.removeIf(item -> item.taken)) {
        List<R> reads = new ArrayList<>(best.items.size());
        for (Item<R> item : best.items) {
          item.taken = true;
          reads.add(item.read);
        }
        taker.accept(best.worker, reads);
      } else if (!best.items.isEmpty()) {
        queue.add(best);
      }
    }
  }

  private Candidate<R> newCandidate(NodeId worker) {
    long mixed = (salt * GOLDEN_RATIO + worker.hashCode()) * GOLDEN_RATIO;
    return new Candidate<>(worker, (mixed ^ (mixed >>> 32)) * GOLDEN_RATIO, new ArrayList<>());
  }
}
