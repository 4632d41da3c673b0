/** Chooses the nodes, shards and tables of a new view's graph. */
@NullMarked
package io.tidemark.dataflow.compiler;

import org.jspecify.annotations.NullMarked;
