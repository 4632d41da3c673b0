/** Runs each kind of node over one shard's records, and counts the rows that fail. */
@NullMarked
package io.tidemark.dataflow.runner;

import org.jspecify.annotations.NullMarked;
