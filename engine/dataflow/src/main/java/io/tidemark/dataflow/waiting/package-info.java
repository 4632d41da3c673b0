/** The input that waits in a shard for a view that is paced or an operator that is held. */
@NullMarked
package io.tidemark.dataflow.waiting;

import org.jspecify.annotations.NullMarked;
