/** The benchmark of PostgreSQL as a source. */
@NullMarked
package io.tidemark.bench.postgres;

import org.jspecify.annotations.NullMarked;
