package io.tidemark.dataflow.graph;

import java.util.List;

/** Which shard holds each row of a stream, or should hold it. */
public sealed interface Placement {
  /** The shard that these columns hash to, which for no columns is the singleton shard. */
  record ByColumns(List<Integer> columns) implements Placement {}

  /** No columns tell the shard. An input that asks for this is spread by its whole rows. */
  record Scattered() implements Placement {}

  /** An input that takes rows in the shard where they arise, whichever that is. */
  record Unmoved() implements Placement {}

  /** An input of which every shard gets all rows. */
  record Everywhere() implements Placement {}

  /** An input that is spread by its whole rows over only this many shards. */
  record Funnelled(int shards) implements Placement {}

  static Placement singleton() {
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
