package io.tidemark.dataflow.window;

import io.tidemark.dataflow.bytes.Words;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A run of a partition's rows in a {@link RowTree}. */
abstract sealed class Item {
  /** No row of the run sorts before this, and no earlier row after it. */
  final byte[] key;

  long size;

  /** How many rows need their results computed. If all do, the items below may not say so yet. */
  long stale;

  /** One for each {@link Measure}, or null until they are needed. */
  Summary @Nullable [] summaries;

  private Item(byte[] key) {
    this.key = key;
  }

  /** Compares the start of its key with a prefix. */
  final int compareWith(byte[] prefix) {
    int length = Math.min(key.length, prefix.length);
    if (length >= Long.BYTES) {
      long own = Words.loadWithin(key, 0);
      long other = Words.loadWithin(prefix, 0);
      if (own != other || prefix.length == Long.BYTES) {
        return Long.compareUnsigned(Long.reverseBytes(own), Long.reverseBytes(other));
      }
    }
    return Arrays.compareUnsigned(key, 0, length, prefix, 0, prefix.length);
  }

  /** One copy of a row. Its key has all of its columns that follow the partition's. */
  static final class Row extends Item {
    static final byte[] NOT_SHOWN = {};

    /** The results that the output has for it. A final row may forget them. */
    byte[] shown;

    /** The start of its key that it shares with its peers, or null until that is needed. */
    byte @Nullable [] peerKey;

    Row(byte[] key, byte[] shown, long stale) {
      super(key);
      this.shown = shown;
      this.stale = stale;
      size = 1;
    }
  }

  /** Rows that a {@link Sweeper} has freed, of which only the number and the summaries are left. */
  static final class Freed extends Item {
    Freed(byte[] key) {
      super(key);
    }
  }

  /** Rows, or else further nodes. It is stored as one value. */
  static final class Node extends Item {
    final long id;

    /** Null until it is read. */
    @Nullable Items items;

    boolean changed;

    Node(byte[] key, long id) {
      super(key);
      this.id = id;
    }

    void hold(Items content) {
      items = content;
      summaries = null;
      size = content.rowsBefore(content.count());
      stale = content.staleRows();
    }
  }
}
