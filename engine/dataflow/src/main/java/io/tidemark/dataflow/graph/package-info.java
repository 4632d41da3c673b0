/** A view's physical graph: its stateful nodes, and the edges between them. */
@NullMarked
package io.tidemark.dataflow.graph;

import org.jspecify.annotations.NullMarked;
