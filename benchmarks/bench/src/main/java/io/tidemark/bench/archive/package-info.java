/** What an archive costs, and how fast a backfill reads it. */
@NullMarked
package io.tidemark.bench.archive;

import org.jspecify.annotations.NullMarked;
