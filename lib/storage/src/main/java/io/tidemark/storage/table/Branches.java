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
    return target(words, branch);
  }

  /** Returns what the static methods need, until a range is added or removed. */
  long[] words() {
    return words;
  }

  static long target(long[] words, int branch) {
    return words[branch * WORDS + TARGET];
  }

  Key bound(int branch) {
    return new Key(0).set(bounds.get(branch));
  }

  /** Returns the range that the key belongs in. */
  int find(Key key) {
    return findBetween(0, size() - 1, key, key.sortWord(0), key.sortWord(1));
  }

  /** Does the same in growing steps from a guess, which new ranges before it may have moved. */
  int findFrom(int guess, Key key) {
    long high = key.sortWord(0);
    long low = key.sortWord(1);
    int last = size() - 1;
    int first = Math.min(guess, last);
    if (first > 0 && !reaches(first, key, high, low)) {
      return findBetween(0, first - 1, key, high, low);
    }
    int step = 1;
    for (; step <= last - first && reaches(first + step, key, high, low); step *= 2) {
      first += step;
    }
    return findBetween(first, Math.min(last, first + step - 1), key, high, low);
  }

  private int findBetween(int first, int last, Key key, long high, long low) {
    while (first < last) {
      int middle = (first + last + 1) >>> 1;
      if (reaches(middle, key, high, low)) {
        first = middle;
      } else {
        last = middle - 1;
      }
    }
    return first;
  }

  private boolean reaches(int branch, Key key, long high, long low) {
    int order = compare(high, low, words[branch * WORDS], words[branch * WORDS + 1]);
    return (order != 0 ? order : compareRest(branch, key)) >= 0;
  }

  private int compareRest(int branch, Key key) {
    int order =
        compare(
            key.sortWord(2), key.sortWord(3), words[branch * WORDS + 2], words[branch * WORDS + 3]);
    return order != 0 ? order : key.compareTo(bounds.get(branch));
  }

  /** Returns about the range of a key with these first sort words, with no jump to mispredict. */
  int guess(long high, long low) {
    int branch = 0;
    int last = size() - 1;
    for (int step = Integer.highestOneBit(last); step > 0; step >>>= 1) {
      branch = advance(words, branch, Math.min(branch + step, last), high, low);
    }
    return branch;
  }

  /** Returns a later range in place of one, unless these sort words come before its bound's. */
  static int advance(long[] words, int branch, int later, long high, long low) {
    long bound = words[later * WORDS];
    long ifBefore = bound != high ? ifBelow(high, bound) : ifBelow(low, words[later * WORDS + 1]);
    return later + ((branch - later) & (int) ifBefore);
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
