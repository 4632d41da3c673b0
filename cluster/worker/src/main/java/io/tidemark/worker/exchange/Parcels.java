package io.tidemark.worker.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Parcels in a form that is cheap to encode, since those of a large cluster hold a row or two.
 *
 * @param labels the stage and the shard of each
 */
public record Parcels(int[] labels, List<byte[]> rows) {
  interface Sink {
    void accept(int stage, int shard, byte[] rows);
  }

  void forEach(Sink sink) {
    for (int i = 0; i < rows.size(); i++) {
      sink.accept(labels[2 * i], labels[2 * i + 1], rows.get(i));
    }
  }

  /**
   * Joins the parcels of each stage and shard in their order, as the shard would. The next hop then
   * handles one instead of one for each sender.
   */
  Parcels joined(int shardCount) {
    int[] firsts = firstOfEachKind(shardCount);
    int[] sizes = new int[firsts.length];
    for (int i = 0; i < firsts.length; i++) {
      sizes[firsts[i]] += rows.get(i).length;
    }
    Builder joined = new Builder();
    byte[][] wholes = new byte[firsts.length][];
    for (int i = 0; i < firsts.length; i++) {
      int first = firsts[i];
      if (first == i) {
        wholes[i] = new byte[sizes[i]];
        joined.add(labels[2 * i], labels[2 * i + 1], wholes[i]);
      }
      byte[] part = rows.get(i);
      System.arraycopy(part, 0, wholes[first], wholes[first].length - sizes[first], part.length);
      sizes[first] -= part.length;
    }
    return joined.take();
  }

  /** Returns for each parcel the position of the first one that it can be joined to. */
  private int[] firstOfEachKind(int shardCount) {
    int[] firsts = new int[rows.size()];
    Map<Integer, int[]> byStage = new HashMap<>();
    for (int i = 0; i < firsts.length; i++) {
      int stage = labels[2 * i];
      int shard = labels[2 * i + 1];
      int[] byShard = byStage.get(stage);
      if (byShard == null) {
        byShard = new int[shardCount];
        Arrays.fill(byShard, Integer.MAX_VALUE);
        byStage.put(stage, byShard);
      }
      byShard[shard] = Math.min(byShard[shard], i);
      firsts[i] = byShard[shard];
    }
    return firsts;
  }

  static final class Builder {
    private int[] labels = {};
    private List<byte[]> rows = new ArrayList<>();

    void add(int stage, int shard, byte[] parcel) {
      int at = 2 * rows.size();
      if (at == labels.length) {
        labels = Arrays.copyOf(labels, 2 * at + 16);
      }
      labels[at] = stage;
      labels[at + 1] = shard;
      rows.add(parcel);
    }

    boolean isEmpty() {
      return rows.isEmpty();
    }

    /** Returns what was added, and starts afresh. */
    Parcels take() {
      Parcels parcels = new Parcels(Arrays.copyOf(labels, 2 * rows.size()), rows);
      rows = new ArrayList<>();
      return parcels;
    }
  }
}
