/**
 * The leader's knowledge of the sources' logs: what they hold, what they have lost, and who reads
 * them.
 */
@NullMarked
package io.tidemark.coordinator.sources;

import org.jspecify.annotations.NullMarked;
