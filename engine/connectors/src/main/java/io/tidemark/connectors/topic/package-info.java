/**
 * The progress of a log that can be truncated, compacted and cut short by retention, as a Kafka
 * topic can.
 */
@NullMarked
package io.tidemark.connectors.topic;

import org.jspecify.annotations.NullMarked;
