/** Rewrites a view's plan into an equal one that is cheaper to keep up to date. */
@NullMarked
package io.tidemark.dataflow.rewrite;

import org.jspecify.annotations.NullMarked;
