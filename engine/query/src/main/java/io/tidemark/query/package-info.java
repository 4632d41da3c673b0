/** Runs queries and writes against shards. */
@NullMarked
package io.tidemark.query;

import org.jspecify.annotations.NullMarked;
