/** Decides which nodes hold and lead each shard. */
@NullMarked
package io.tidemark.coordinator.placement;

import org.jspecify.annotations.NullMarked;
