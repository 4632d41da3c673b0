/** Runs the nodes and edges of all views on one thread. */
@NullMarked
package io.tidemark.dataflow.lane;

import org.jspecify.annotations.NullMarked;
