package io.tidemark.dataflow.exchange;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** Which shard holds each row of a stream, or should hold it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Distribution {
  /** The shard that these columns hash to, which for no columns is the singleton shard. */
  record ByColumns(List<Integer> columns) implements Distribution {}

  /** No columns tell the shard. An input that asks for this is spread by its whole rows. */
  record Scattered() implements Distribution {}

  /** An input that takes rows in the shard where they arise, whichever that is. */
  record Unmoved() implements Distribution {}

  /** An input of which every shard gets all rows. */
  record Everywhere() implements Distribution {}

  /** An input that is spread by its whole rows over only this many shards. */
  record Funnelled(int shards) implements Distribution {}

  /**
   * An input whose keys lie in a band of neighbouring shards. A read of all keys that share a band
   * asks only those shards, however many there are in all, and they share the work for those keys.
   *
   * @param bandKeyLength how many of the key's columns pick the band
   * @param shardKeyLength how many pick the shard in it, which for whole rows is more than there
   *     are
   * @param seed picks the band if no columns do
   */
  record Banded(int bandKeyLength, int shardKeyLength, int seed) implements Distribution {
    /**
     * Returns how many shards a band has, which is part of the stored format. Each costs a read one
     * seek. A whole index must make do with one band, so that is wider.
     */
    public int width(int shardCount) {
      return Math.min(bandKeyLength == 0 ? 16 : 8, shardCount);
    }
  }

  static Distribution singleton() {
    return new ByColumns(List.of());
  }

  /** Returns how many columns pick a row's shard, which is more than there are if none tell it. */
  default int shardKeyLength() {
    return this instanceof ByColumns(List<Integer> columns) ? columns.size() : Integer.MAX_VALUE;
  }

  /** Returns the columns that pick a row's shard, or none. */
  default List<Integer> shardColumns() {
    return this instanceof ByColumns(List<Integer> columns) ? columns : List.of();
  }
}
