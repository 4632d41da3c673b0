package io.tidemark.storage.segment;

import com.google.common.primitives.Longs;
import io.tidemark.storage.TableId;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.WordArray;
import io.tidemark.storage.table.Key;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds keys among one table's blocks in a segment's file. It is built by reading them all, which
 * also checks them, and it is not stored.
 *
 * <p>An entry leads to one block, or to several if no bound fits between their keys. A bound is a
 * hash, or in an ordered table as many words of a key as tell it from the key before.
 *
 * <pre>
 * each bound's first word | positions, and the end
 * if ordered: | where each bound's other words start, and end | those words
 * </pre>
 */
final class PartIndex {
  final SegmentFile file;
  private final BloomFilter filter;
  private final boolean ordered;
  private final WordArray filterWords;
  private final WordArray words;
  private final int entries;

  private final int positionsAt;
  private final int restStartsAt;
  private final int restAt;

  /** Its first key, if the segment may have earlier ones in another file. */
  private @Nullable Key firstKey;

  PartIndex(
      SegmentFile file, TableId table, Directory.Part part, double filterBits, Memory memory) {
    this.file = file;
    filter = new BloomFilter(part.keys(), filterBits);
    ordered = table.ordered();
    // A filter may take a good part of the store's budget, and so never lies on the heap.
    filterWords = new WordArray(memory, filter.length(), _ -> 0);
    Entries built = new Entries(ordered);
    try {
      read(table, part, built);
    } catch (RuntimeException e) {
      filterWords.free();
      throw e;
    }
    entries = built.count;
    positionsAt = entries;
    restStartsAt = positionsAt + entries + 1;
    restAt = restStartsAt + entries + 1;
    words = new WordArray(memory, built.finish(part.end()));
  }

  private void read(TableId table, Directory.Part part, Entries built) {
    BlockReader blocks = file.readAll(part);
    RecordReader records = new RecordReader(blocks, Directory.NOTHING_OLDER);
    Key key = Key.of(table);
    Key previous = null;
    for (boolean startsBlock = true; records.next(); startsBlock = records.endsBlock()) {
      if (filter.length() > 0) {
        filter.add(filterWords, records.point(key).hash());
      } else if (startsBlock || records.endsBlock()) {
        var _ = records.point(key);
      }
      if (startsBlock) {
        if (previous == null && file.directory.continues()) {
          firstKey = Key.of(table).set(key.bytes());
        }
        built.add(blocks.blockStart(), previous, key);
      }
      if (records.endsBlock()) {
        previous = Key.of(table).set(key.bytes());
      }
    }
  }

  boolean mayHold(int hash) {
    return filter.mayHold(filterWords, hash);
  }

  boolean startsAfter(Key key) {
    if (firstKey == null) {
      return false;
    }
    int order = Long.compare(firstKey.scanOrder(ordered), key.scanOrder(ordered));
    return (order != 0 ? order : firstKey.compareBytes(key)) > 0;
  }

  /** Reads the blocks from an entry's on. */
  BlockReader readFrom(int entry, boolean mayBlock) {
    long start = position(entry);
    return new BlockReader(file, mayBlock)
        .seek(start, position(entries), position(entry + 1) - start);
  }

  /** Returns the entry whose blocks hold the key if any do. */
  int entryOf(Key key) {
    long order = key.scanOrder(ordered);
    int first = 0;
    for (int last = entries - 1; first < last; ) {
      int middle = (first + last + 1) >>> 1;
      long bound = words.get(middle);
      if (order > bound || (order == bound && (!ordered || reachesRest(key, middle)))) {
        first = middle;
      } else {
        last = middle - 1;
      }
    }
    return first;
  }

  /** Returns where an entry's blocks start, which is where those of the one before end. */
  long position(int entry) {
    return words.get(positionsAt + entry);
  }

  long bytes() {
    return filterWords.bytes() + words.bytes();
  }

  void free() {
    filterWords.free();
    words.free();
  }

  private boolean reachesRest(Key key, int entry) {
    int from = (int) words.get(restStartsAt + entry);
    for (int at = from; at < words.get(restStartsAt + entry + 1); at++) {
      int order = Long.compare(key.sortWord(at - from + 1), words.get(restAt + at));
      if (order != 0) {
        return order > 0;
      }
    }
    return true;
  }

  private static final class Entries {
    private final boolean ordered;
    private final LongStream.Builder bounds = LongStream.builder();
    private final LongStream.Builder positions = LongStream.builder();
    private final LongStream.Builder restStarts = LongStream.builder();
    private final LongStream.Builder rest = LongStream.builder();
    private int restLength;
    private int count;

    Entries(boolean ordered) {
      this.ordered = ordered;
    }

    void add(long position, @Nullable Key previous, Key first) {
      int length = previous == null ? 1 : wordsToTellApart(previous, first);
      if (length > 0) {
        count++;
        bounds.add(first.scanOrder(ordered));
        positions.add(position);
        restStarts.add(restLength);
        IntStream.range(1, length).forEach(word -> rest.add(first.sortWord(word)));
        restLength += length - 1;
      }
    }

    long[] finish(long end) {
      long[] common = Longs.concat(bounds.build().toArray(), positions.add(end).build().toArray());
      return ordered
          ? Longs.concat(
              common, restStarts.add(restLength).build().toArray(), rest.build().toArray())
          : common;
    }

    private int wordsToTellApart(Key previous, Key next) {
      if (!ordered) {
        return previous.hash() == next.hash() ? 0 : 1;
      }
      for (int word = 0; word * Long.BYTES < next.length(); word++) {
        if (previous.sortWord(word) != next.sortWord(word)) {
          return word + 1;
        }
      }
      return 0;
    }
  }
}
