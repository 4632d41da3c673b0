/** Incremental equi-joins. */
@NullMarked
package io.tidemark.dataflow.join;

import org.jspecify.annotations.NullMarked;
