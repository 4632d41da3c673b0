package io.tidemark.dataflow.layout;

import io.tidemark.plan.Catalog;
import io.tidemark.storage.TableId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.BitSet;
import java.util.List;

/**
 * How the rows of a view or a user's table are stored. It is immutable, and the same in every
 * catalog that has the relation.
 */
@SuppressWarnings("DoNotCallSuggester")
public interface StoredLayout {
  static StoredLayout of(Catalog catalog, RelationId relation) {
    throw SqlException.unsupported("reading " + catalog.get(relation).name());
  }

  /** Returns the table that holds the rows in each shard, which also says if it is ordered. */
  TableId table();

  /** Returns the columns that each stored key starts with, in order. There may be none. */
  List<Integer> keyColumns();

  /**
   * Returns whether {@link #keyColumns} make up the whole key, so that a row can be fetched with a
   * get. Otherwise they are a prefix, to be scanned for in an ordered table.
   */
  boolean hasWholeKey();

  /** Returns whether all rows are in the singleton shard. */
  boolean isSingleton();

  /**
   * Returns how many of the {@link #keyColumns} pick the shard: 0 for the singleton shard, and more
   * than there are if no look-up can tell the shard.
   */
  int shardKeyLength();

  /** Returns an encoder of the first {@code columnCount} key columns, for one thread. */
  KeyEncoder newKeyEncoder(int columnCount, int shardCount);

  /** Returns a decoder for one thread. Columns that are not wanted may be empty vectors. */
  RowDecoder newDecoder(BitSet wanted);

  /** Returns a writer of a user's table, for one thread. */
  RowWriter newWriter();
}
