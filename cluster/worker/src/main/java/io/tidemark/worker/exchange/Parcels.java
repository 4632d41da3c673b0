package io.tidemark.worker.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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
