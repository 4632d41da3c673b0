/** A view that is many times larger than the nodes' memory: filling it, checking it, reading it. */
@NullMarked
package io.tidemark.bench.largestate;

import org.jspecify.annotations.NullMarked;
