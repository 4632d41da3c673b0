/** Moves records to the shards that own their keys. */
@NullMarked
package io.tidemark.dataflow.exchange;

import org.jspecify.annotations.NullMarked;
