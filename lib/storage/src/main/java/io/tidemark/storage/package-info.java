/** Shards: tables versioned by epoch, in memory and in segments. */
@NullMarked
package io.tidemark.storage;

import org.jspecify.annotations.NullMarked;
