package io.tidemark.dataflow.accumulator;

import io.tidemark.plan.AggregateCall;
import io.tidemark.types.BytesVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Implements {@link AggregateCall.Function#COLLECT}. Rows cannot be taken back. */
final class Collect extends BoxedAccumulator<List<byte[]>> {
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
    items.addAll(Collections.nCopies(Math.toIntExact(weight), ((BytesVector) argument).bytes(row)));
  }

  @Override
  void merge(List<byte[]> items, StateReader in, int cursor) {
    for (long left = in.unsigned(cursor); left > 0; left--) {
      items.add(in.bytes(cursor));
    }
  }

  @Override
  void measure(List<byte[]> items, StateWriter out, int group) {
    out.needBytes(group, 0);
    items.forEach(item -> out.needBytes(group, item.length));
  }

  @Override
  void write(List<byte[]> items, StateWriter out, int group) {
    out.unsigned(group, items.size());
    items.forEach(item -> out.bytes(group, item));
  }

  @Override
  void appendResult(List<byte[]> items, Vector out) {
    items.sort(Collect::compareKeys);
    BytesVector elements = new BytesVector();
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
    ((ObjectVector) out).add(elements);
  }

  private static int compareKeys(byte[] left, byte[] right) {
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
