/** Watches a running cluster: its epochs, its freshness and its processes. */
@NullMarked
package io.tidemark.bench.watch;

import org.jspecify.annotations.NullMarked;
