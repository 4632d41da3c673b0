/** Keeps a sink's committed changes in its shards until they have been sent. */
@NullMarked
package io.tidemark.dataflow.sink;

import org.jspecify.annotations.NullMarked;
