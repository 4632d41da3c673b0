/** Bounds the memory that lanes keep between batches. */
@NullMarked
package io.tidemark.dataflow.scratch;

import org.jspecify.annotations.NullMarked;
