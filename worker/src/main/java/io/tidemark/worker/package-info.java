/** Runs epochs for the shards it leads and keeps copies of others. */
@NullMarked
package io.tidemark.worker;

import org.jspecify.annotations.NullMarked;
