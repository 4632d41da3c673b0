/** Runs epochs for the shards it leads and keeps replicas of others. */
@NullMarked
package io.tidemark.worker;

import org.jspecify.annotations.NullMarked;
