package io.tidemark.storage.runs;

import io.tidemark.storage.format.Counts;
import io.tidemark.storage.format.RadixSort;
import io.tidemark.types.BytesVector;
import io.tidemark.types.HeapGuard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** A stack of sorted entries in one array, where one thread sorts, cuts and merges them. */
final class Workbench {
  private static final int KEPT_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 512, 256 << 10, 4 << 20);

  byte[] data = {};
  int used;

  /** Sorted entries, of which no two have the same row. */
  record Span(int from, int to) {
    static final Span EMPTY = new Span(0, 0);

    int bytes() {
      return to - from;
    }

    boolean isEmpty() {
      return from == to;
    }
  }

  /** The entries for one slot of a listing. */
  record Share(int slot, Span entries) {}

  void clear() {
    used = 0;
    data = data.length > KEPT_BYTES ? new byte[0] : data;
  }

  private void reserve(long bytes) {
    int needed = Math.toIntExact(used + bytes + Entry.SLACK);
    if (needed > data.length) {
      int length = HeapGuard.grownLength(data.length, needed);
      data = HeapGuard.allocate(length, () -> Arrays.copyOf(data, length));
    }
  }

  private Span takeUpTo(int end) {
    Span span = new Span(used, end);
    used = end;
    return span;
  }

  /** Adds short rows in any order, and sums up the counts of those that are equal. */
  Span addSorted(BytesVector rows, BytesVector counts) {
    long bytes = 0;
    for (int row = 0; row < rows.size; row++) {
      bytes += rows.lengths[row] + Entry.MAX_EXTRA_BYTES;
    }
    reserve(bytes);
    int end = used;
    int last = -1;
    for (int row : RadixSort.sort(rows)) {
      long weight = Counts.read(counts, row);
      int at = end;
      end = Entry.write(data, at, rows.data, rows.starts[row], rows.lengths[row], weight);
      if (last >= 0 && Entry.compare(data, last, data, at) == 0) {
        weight = Math.addExact(weight, Entry.weight(data, last));
        at = last;
        end = Entry.write(data, at, rows.data, rows.starts[row], rows.lengths[row], weight);
      }
      end = weight == 0 ? at : end;
      last = weight == 0 ? -1 : at;
    }
    return takeUpTo(end);
  }

  /** Adds a range of pages that follow each other. */
  Span addPages(BytesVector pages, int from, int to) {
    int start = used;
    for (int page = from; page < to; page++) {
      reserve(pages.lengths[page]);
      System.arraycopy(pages.data, pages.starts[page], data, used, pages.lengths[page]);
      used += pages.lengths[page];
    }
    return new Span(start, used);
  }

  /** Returns the sum of one or more spans. */
  Span merge(List<Span> spans) {
    PriorityQueue<Span> left = new PriorityQueue<>(Comparator.comparingInt(Span::bytes));
    left.addAll(spans);
    while (left.size() > 1) {
      left.add(merge(left.remove(), left.remove()));
    }
    return left.remove();
  }

  Span merge(Span first, Span second) {
    if (first.isEmpty() || second.isEmpty()) {
      return first.isEmpty() ? second : first;
    }
    // A sum may need a wide weight, which doubles the bytes at worst, and more for the empty row.
    reserve(2L * (first.bytes() + second.bytes()) + 2 * Entry.MAX_EXTRA_BYTES);
    byte[] bytes = data;
    int left = first.from;
    int right = second.from;
    int out = used;
    while (left < first.to && right < second.to) {
      int order = Entry.compare(bytes, left, bytes, right);
      if (order == 0) {
        out = addSum(left, right, out);
        left += Entry.size(bytes, left);
        right += Entry.size(bytes, right);
      } else {
        int takesLeft = order >> (Integer.SIZE - 1);
        int size = Entry.copy(bytes, (left & takesLeft) | (right & ~takesLeft), out);
        out += size;
        left += size & takesLeft;
        right += size & ~takesLeft;
      }
    }
    Span rest = left < first.to ? new Span(left, first.to) : new Span(right, second.to);
    System.arraycopy(bytes, rest.from, bytes, out, rest.bytes());
    return takeUpTo(out + rest.bytes());
  }

  private int addSum(int left, int right, int out) {
    long weight = Math.addExact(Entry.weight(data, left), Entry.weight(data, right));
    return weight == 0
        ? out
        : Entry.write(
            data, out, data, left + Entry.HEADER_BYTES, Entry.rowLength(data, left), weight);
  }

  /** Cuts entries at a listing's fences. A listing without slots counts as one with a single. */
  List<Share> cut(Span entries, Listing listing) {
    List<Share> shares = new ArrayList<>();
    byte[] bytes = data;
    for (int at = entries.from; at < entries.to; ) {
      int from = at;
      int row = at + Entry.HEADER_BYTES;
      int slot = listing.slotOf(bytes, row, row + Entry.rowLength(bytes, at));
      if (slot + 1 >= listing.count) {
        at = entries.to;
      } else {
        int fence = listing.fenceAt(slot + 1);
        int length = listing.fenceAt(slot + 2) - fence;
        do {
          at += Entry.size(bytes, at);
        } while (at < entries.to && Entry.compareWith(bytes, at, listing.data, fence, length) < 0);
      }
      shares.add(new Share(slot, new Span(from, at)));
    }
    return shares;
  }
}
