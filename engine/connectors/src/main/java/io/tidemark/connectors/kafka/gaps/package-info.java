/**
 * Finds out what compaction, retention or a truncation has taken from a topic, and whether a source
 * needed it.
 */
@NullMarked
package io.tidemark.connectors.kafka.gaps;

import org.jspecify.annotations.NullMarked;
