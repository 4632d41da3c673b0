/** A worker's replicas of shards: keeping them in sync, and catching them up. */
@NullMarked
package io.tidemark.worker.replicas;

import org.jspecify.annotations.NullMarked;
