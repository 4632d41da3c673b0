package io.tidemark.storage.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Ranges of keys that follow each other, each with its lowest key and a word that says where it
 * leads. The first range takes all keys below the second, whatever its bound.
 */
final class Branches {
  private static final int WORDS = 5;
  private static final int TARGET = 4;

  private final List<byte[]> bounds = new ArrayList<>();

  /** For each range, four sort words of its bound, and its target. */
  private long[] words = new long[WORDS];

  static int compare(long high, long low, long otherHigh, long otherLow) {
    return high != otherHigh ? Long.compare(high, otherHigh) : Long.compare(low, otherLow);
  }

  int size() {
    return bounds.size();
  }

  long target(int branch) {
    return words[branch * WORDS + TARGET];
  }

  Key bound(int branch) {
    return new Key(0).set(bounds.get(branch));
  }

  /** Returns the range that the key belongs in. */
  int find(Key key) {
    long high = key.sortWord(0);
    long low = key.sortWord(1);
    int last = guess(high, low);
    if (high != words[last * WORDS] || low != words[last * WORDS + 1]) {
      return last;
    }
    int first = 0;
    while (first < last) {
      int middle = (first + last + 1) >>> 1;
      int order = compare(high, low, words[middle * WORDS], words[middle * WORDS + 1]);
      if (order == 0) {
        order =
            compare(
                key.sortWord(2),
                key.sortWord(3),
                words[middle * WORDS + 2],
                words[middle * WORDS + 3]);
      }
      if ((order != 0 ? order : key.compareTo(bounds.get(middle))) >= 0) {
        first = middle;
      } else {
        last = middle - 1;
      }
    }
    return first;
  }

  /**
   * Returns the last range that a key with these first sort words can belong in. It has no
   * jump to mispredict, so the searches for several keys overlap.
   */
  int guess(long high, long low) {
    long[] words = this.words;
    int first = 0;
    for (int left = size(); left > 1; left -= left >>> 1) {
      int at = (first + (left >>> 1)) * WORDS;
      long ifBefore = ifBelow(high, words[at]) | (~ifBelow(words[at], high) & ifBelow(low, words[at + 1]));
      first += (left >>> 1) & ~(int) ifBefore;
    }
    return first;
  }

  /** Returns all ones if one number is less than another, and otherwise zero. */
  static long ifBelow(long number, long other) {
    long difference = number - other;
    return (difference ^ ((number ^ other) & (difference ^ number))) >> (Long.SIZE - 1);
  }

  void add(int branch, Key bound, long target) {
    int used = size() * WORDS;
    if (used == words.length) {
      words = Arrays.copyOf(words, used * 2);
    }
    int at = branch * WORDS;
    System.arraycopy(words, at, words, at + WORDS, used - at);
    for (int word = 0; word < TARGET; word++) {
      words[at + word] = bound.sortWord(word);
    }
    words[at + TARGET] = target;
    bounds.add(branch, bound.bytes());
  }

  void remove(int branch) {
    bounds.remove(branch);
    int at = branch * WORDS;
    System.arraycopy(words, at + WORDS, words, at, size() * WORDS - at);
  }

  /** Removes the upper half of the ranges, and returns it. */
  Branches splitOff() {
    Branches upper = new Branches();
    List<byte[]> moved = bounds.subList(size() / 2, size());
    upper.words = Arrays.copyOfRange(words, size() / 2 * WORDS, size() * WORDS);
    upper.bounds.addAll(moved);
    moved.clear();
    return upper;
  }
}
