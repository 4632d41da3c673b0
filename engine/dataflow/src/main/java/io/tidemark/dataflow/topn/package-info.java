/** Incremental ORDER BY with LIMIT, and ranks within partitions. */
@NullMarked
package io.tidemark.dataflow.topn;

import org.jspecify.annotations.NullMarked;
