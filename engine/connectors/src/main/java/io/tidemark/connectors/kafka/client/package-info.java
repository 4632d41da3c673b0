/** Connections to Kafka's brokers: logins, threads, and requests about topics. */
@NullMarked
package io.tidemark.connectors.kafka.client;

import org.jspecify.annotations.NullMarked;
