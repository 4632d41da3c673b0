/** Kafka's batches of records as they are fetched, and the memory that holds them. */
@NullMarked
package io.tidemark.connectors.kafka.batch;

import org.jspecify.annotations.NullMarked;
