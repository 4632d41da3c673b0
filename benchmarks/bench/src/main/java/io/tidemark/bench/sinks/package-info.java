/** Measures sinks. */
@NullMarked
package io.tidemark.bench.sinks;

import org.jspecify.annotations.NullMarked;
