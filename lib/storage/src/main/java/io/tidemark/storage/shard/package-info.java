/** One shard in memory: its tables, and the versions of their rows. */
@NullMarked
package io.tidemark.storage.shard;

import org.jspecify.annotations.NullMarked;
