/** Compiles a view's plan into stateful nodes and the edges between them. */
@NullMarked
package io.tidemark.dataflow.graph;

import org.jspecify.annotations.NullMarked;
