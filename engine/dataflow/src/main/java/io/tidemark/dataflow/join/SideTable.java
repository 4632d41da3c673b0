package io.tidemark.dataflow.join;

import io.tidemark.storage.ShardWriter;
import io.tidemark.types.BytesVector;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Stores the rows of one side that can match. */
sealed interface SideTable permits BucketTable, AppendOnlySide, SharedTable {
  /** Where the reading of a key that has many rows goes on. */
  record Position(int key, byte[] after) {}

  /** Fetches the values of some keys, for {@link #measure} and {@link #read}. */
  void open(BytesVector joinKeys, ShardWriter state);

  /** Counts the pairs that the changes would make. Beyond a limit it may give a lower bound. */
  FanOut measure(JoinChanges changes, long maxBytes, ShardWriter state);

  /**
   * Hands over the rows of the open keys, from a position on, until a page is answered with false.
   *
   * @param end if only the rows are wanted that an earlier reading had come to
   * @return where to go on, or null at the end
   */
  @Nullable Position read(
      JoinChanges changes,
      @Nullable Position from,
      @Nullable Position end,
      ShardWriter state,
      Predicate<JoinPage> pages);

  /** Stores the numbers of matches that changed in a page that is being handed over. */
  void writeMatches(JoinPage changed, ShardWriter state);

  void write(JoinChanges changes, ShardWriter state);

  /** Hears of changes that will be paired and written in a later turn. */
  default void putOff(JoinChanges changes, ShardWriter state) {}
}
