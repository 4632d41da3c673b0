/** Runs the stages of each epoch on the shards that this node leads. */
@NullMarked
package io.tidemark.worker.epochs;

import org.jspecify.annotations.NullMarked;
