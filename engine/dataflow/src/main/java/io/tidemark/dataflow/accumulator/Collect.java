package io.tidemark.dataflow.accumulator;

import io.tidemark.plan.AggregateCall;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.BytesVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Implements {@link AggregateCall.Function#COLLECT}. Rows cannot be taken back. */
final class Collect extends BoxedAccumulator<List<byte[]>> {
  /** Each item is an object of its own. */
  private static final int ITEM_BYTES = 24;

  private final boolean distinct;

  /** With {@code distinct}, it keeps one element for each key. */
  Collect(boolean distinct) {
    this.distinct = distinct;
  }

  @Override
  List<byte[]> newState() {
    return new ArrayList<>();
  }

  @Override
  void add(List<byte[]> items, Vector argument, int row, long weight) {
    addCopies(items, ((BytesVector) argument).bytes(row), distinct ? 1 : weight);
  }

  /** The copies share their bytes here, but not in the result. */
  private void addCopies(List<byte[]> items, byte[] item, long copies) {
    // No query has room for more copies than an int can count.
    int count = Math.clamp(copies, 0, Integer.MAX_VALUE);
    meter.accept(count * (ITEM_BYTES + 2L * item.length));
    for (int i = 0; i < count; i++) {
      items.add(item);
    }
  }

  /** A state is each item after the number of its copies, and then a zero. */
  @Override
  void merge(List<byte[]> items, StateReader in, int cursor) {
    for (long copies = in.unsigned(cursor); copies > 0; copies = in.unsigned(cursor)) {
      addCopies(items, in.bytes(cursor), copies);
    }
  }

  @Override
  void measure(List<byte[]> items, StateWriter out, int group) {
    out.needBytes(group, 0);
    forEachItem(items, (item, _) -> out.needBytes(group, Varint.INT_BYTES + item.length));
  }

  @Override
  void write(List<byte[]> items, StateWriter out, int group) {
    forEachItem(
        items,
        (item, copies) -> {
          out.unsigned(group, copies);
          out.bytes(group, item);
        });
    out.unsigned(group, 0);
  }

  private static void forEachItem(List<byte[]> items, ObjIntConsumer<byte[]> withCopies) {
    for (int first = 0, end = 1; first < items.size(); end++) {
      if (end == items.size() || !Arrays.equals(items.get(first), items.get(end))) {
        withCopies.accept(items.get(first), end - first);
        first = end;
      }
    }
  }

  @Override
  void appendResult(List<byte[]> items, Vector out) {
    items.sort(Collect::compareKeys);
    ((ObjectVector) out).add(elementsOf(items, distinct));
  }

  /** Returns what follows the keys of some sorted items. */
  static BytesVector elementsOf(List<byte[]> items, boolean distinct) {
    BytesVector elements = new BytesVector();
    elements.reserve(items.size());
    elements.data = new byte[items.stream().mapToInt(item -> item.length - keyLength(item)).sum()];
    for (int i = 0; i < items.size(); i++) {
      byte[] item = items.get(i);
      if (distinct && i > 0 && compareKeys(items.get(i - 1), item) == 0) {
        continue;
      }
      int start = keyLength(item) + 1;
      if (start > item.length) {
        elements.addNull();
      } else {
        elements.add(item, start, item.length - start);
      }
    }
    return elements;
  }

  static int compareKeys(byte[] left, byte[] right) {
    return Arrays.compare(left, 0, keyLength(left), right, 0, keyLength(right));
  }

  private static int keyLength(byte[] item) {
    int length = 0;
    while (length < item.length && item[length] != ' ') {
      length++;
    }
    return length;
  }
}
