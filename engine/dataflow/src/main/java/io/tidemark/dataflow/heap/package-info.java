/** A shard on the heap, for operators whose state need not last. */
@NullMarked
package io.tidemark.dataflow.heap;

import org.jspecify.annotations.NullMarked;
