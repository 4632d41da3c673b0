package io.tidemark.types;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Where the fields of the open objects lie in a writer, so that each object can be put in order.
 */
final class WrittenFields {
  private static final int START = 0;
  private static final int NAME_END = 1;
  private static final int END = 2;
  private static final int ESCAPES = 3;
  private static final int WIDTH = 4;

  /** Up to this many fields are sorted by insertion, which allocates nothing more. */
  private static final int FEW = 16;

  private int[] places = {};
  private int count;

  int count() {
    return count;
  }

  /** Takes the position of a name's opening quote, and those after the name and the value. */
  void add(int start, int nameEnd, int end, boolean escapes) {
    if (WIDTH * count == places.length) {
      places = Arrays.copyOf(places, WIDTH * Math.max(FEW / 2, 2 * count));
    }
    int at = WIDTH * count++;
    places[at + START] = start;
    places[at + NAME_END] = nameEnd;
    places[at + END] = end;
    places[at + ESCAPES] = escapes ? 1 : 0;
  }

  /** Rewrites the last fields in order, with only the last of each name, and forgets them. */
  void sortFrom(int first, JsonWriter out) {
    int sorted = first + 1;
    while (sorted < count && compare(sorted - 1, sorted, out.bytes) < 0) {
      sorted++;
    }
    if (sorted < count) {
      int start = get(first, START);
      byte[] written = Arrays.copyOfRange(out.bytes, start, out.size);
      int[] order = order(first, out.bytes);
      int kept = 0;
      for (int i = 0; i < order.length; i++) {
        if (i + 1 == order.length || compare(order[i], order[i + 1], out.bytes) != 0) {
          order[kept++] = order[i];
        }
      }
      out.size = start;
      for (int i = 0; i < kept; i++) {
        if (i > 0) {
          out.raw(',').raw(' ');
        }
        out.raw(written, get(order[i], START) - start, get(order[i], END) - start);
      }
    }
    count = first;
  }

  /** Fields of one name keep their order. */
  private int[] order(int first, byte[] text) {
    if (count - first > FEW) {
      return IntStream.range(first, count)
          .boxed()
          .sorted((a, b) -> compare(a, b, text))
          .mapToInt(Integer::intValue)
          .toArray();
    }
    int[] order = new int[count - first];
    for (int i = 0; i < order.length; i++) {
      int place = i;
      for (; place > 0 && compare(order[place - 1], first + i, text) > 0; place--) {
        order[place] = order[place - 1];
      }
      order[place] = first + i;
    }
    return order;
  }

  private int compare(int a, int b, byte[] text) {
    int aFrom = get(a, START) + 1;
    int aTo = get(a, NAME_END) - 1;
    int bFrom = get(b, START) + 1;
    int bTo = get(b, NAME_END) - 1;
    if ((get(a, ESCAPES) | get(b, ESCAPES)) != 0) {
      byte[] x = JsonStrings.unescape(text, aFrom, aTo);
      byte[] y = JsonStrings.unescape(text, bFrom, bTo);
      return x.length != y.length ? x.length - y.length : Arrays.compareUnsigned(x, y);
    }
    int longer = (aTo - aFrom) - (bTo - bFrom);
    return longer != 0 ? longer : Arrays.compareUnsigned(text, aFrom, aTo, text, bFrom, bTo);
  }

  private int get(int field, int part) {
    return places[WIDTH * field + part];
  }
}
