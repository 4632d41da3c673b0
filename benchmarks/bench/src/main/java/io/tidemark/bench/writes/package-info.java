/** Times INSERT, COPY and UPDATE on a table with a view. */
@NullMarked
package io.tidemark.bench.writes;

import org.jspecify.annotations.NullMarked;
