/** Writes the changes of sinks to Kafka. */
@NullMarked
package io.tidemark.connectors.sink;

import org.jspecify.annotations.NullMarked;
