/**
 * Compares the stored keys of upsert sources with their topics', where compaction has left gaps.
 */
@NullMarked
package io.tidemark.coordinator.topic;

import org.jspecify.annotations.NullMarked;
