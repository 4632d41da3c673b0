/**
 * Windows whose stored state is a log of their input. What finds a partition's rows is an index in
 * the memory of the shard's leader.
 */
@NullMarked
package io.tidemark.dataflow.logged;

import org.jspecify.annotations.NullMarked;
