package io.tidemark.dataflow.topn;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One step from the rows that a ranking has of a partition to those that it should have. Rows leave
 * from the bottom up, and then others enter from the top down, so none is renumbered on its way.
 *
 * <p>Either set may be larger than the heap, so rows are compared by their digests.
 */
final class RankingRepair {
  private static final int PAGE_ROWS = 256;

  /** Hands over the rows that the ranking should have, the same ones each time. */
  interface Wanted {
    void scan(Consumer<BytesVector> rows);
  }

  private final MessageDigest digest = newDigest();

  /** By digest: how many more copies of a row the ranking needs. */
  private final WeightSums lacking = new WeightSums();

  private final WeightSums changes = new WeightSums();
  private long roomBytes;
  private boolean isLast = true;

  /** Finds a step of about so many bytes, for a ranking with this table. */
  RankingRepair(TableId ranked, byte[] partition, Wanted wanted, long maxBytes, ShardReader state) {
    roomBytes = maxBytes;
    wanted.scan(rows -> IntStream.range(0, rows.size).forEach(row -> count(rows, row, 1)));
    Choice leaving = new Choice(new TreeMap<byte[], Long>(Arrays::compareUnsigned).descendingMap());
    BytesVector page = new BytesVector();
    BytesVector counts = new BytesVector();
    for (boolean more = true; more; ) {
      byte[] after = page.size == 0 ? null : page.bytes(page.size - 1);
      more = state.scanPage(ranked, KeyRange.prefixed(partition), after, PAGE_ROWS, page, counts);
      for (int row = 0; row < page.size; row++) {
        leaving.offer(page, row, Math.min(0, count(page, row, -Counts.read(counts, row))));
      }
    }
    leaving.take();
    if (isLast && IntStream.range(0, lacking.size()).anyMatch(row -> lacking.weight(row) > 0)) {
      Choice entering = new Choice(new TreeMap<>(Arrays::compareUnsigned));
      wanted.scan(rows -> {
        for (int row = 0; row < rows.size; row++) {
          entering.offer(rows, row, Math.max(0, count(rows, row, 0)));
        }
      });
      entering.take();
    }
  }

  WeightSums changes() {
    return changes;
  }

  /** Returns whether the ranking is right once it has got the changes. */
  boolean isLast() {
    return isLast;
  }

  /** Adds to the copies of a row that are lacking, and returns their number. */
  private long count(BytesVector rows, int row, long copies) {
    digest.update(rows.data, rows.starts[row], rows.lengths[row]);
    byte[] print = digest.digest();
    return lacking.weight(lacking.add(print, 0, print.length, copies));
  }

  private static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new InvariantViolation(e.toString());
    }
  }

  /** The first changes in some order, as many as there is room for. */
  private final class Choice {
    private final NavigableMap<byte[], Long> weights;

    Choice(NavigableMap<byte[], Long> weights) {
      this.weights = weights;
    }

    void offer(BytesVector rows, int row, long weight) {
      if (weight == 0 || weights.put(rows.bytes(row), weight) != null) {
        return;
      }
      roomBytes -= rows.lengths[row];
      while (!weights.isEmpty() && roomBytes + weights.lastKey().length <= 0) {
        roomBytes += weights.lastKey().length;
        weights.remove(weights.lastKey());
        isLast = false;
      }
    }

    void take() {
      weights.forEach((row, weight) -> changes.add(row, 0, row.length, weight));
    }
  }
}
