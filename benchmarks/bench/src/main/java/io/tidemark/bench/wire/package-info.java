/** A lean, non-blocking PostgreSQL client. */
@NullMarked
package io.tidemark.bench.wire;

import org.jspecify.annotations.NullMarked;
