/** Times each shape of query with pgbench, beside PostgreSQL on the same rows. */
@NullMarked
package io.tidemark.bench.queries;

import org.jspecify.annotations.NullMarked;
