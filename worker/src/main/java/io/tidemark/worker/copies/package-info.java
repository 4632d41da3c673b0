/** Keeps this node's copies of shards current and durable. */
@NullMarked
package io.tidemark.worker.copies;

import org.jspecify.annotations.NullMarked;
