/** Measures what fetching and decoding an event costs. */
@NullMarked
package io.tidemark.bench.reading;

import org.jspecify.annotations.NullMarked;
