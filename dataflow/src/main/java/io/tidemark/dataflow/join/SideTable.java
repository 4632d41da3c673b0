package io.tidemark.dataflow.join;

import io.tidemark.storage.ShardWriter;
import io.tidemark.types.BytesVector;
import java.util.function.Consumer;

/** Stores the rows of one side that can match, each with its number of matches. */
sealed interface SideTable permits OrderedSideTable, UniqueSideTable {
  /** Hands over all rows that have these keys. */
  void read(BytesVector keys, ShardWriter state, Consumer<Page> pages);

  /** Stores the numbers of matches that changed in a page that is being handed over. */
  void writeMatches(Page page, ShardWriter state);

  void write(Changes changes, ShardWriter state);
}
