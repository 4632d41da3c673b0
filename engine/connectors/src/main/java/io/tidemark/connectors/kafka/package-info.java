/** Reads Kafka topics by topic id, on the caller's thread, with no object per record. */
@NullMarked
package io.tidemark.connectors.kafka;

import org.jspecify.annotations.NullMarked;
