/**
 * Decides how much each epoch, source and view may take in, and what becomes of views that cannot
 * keep up.
 */
@NullMarked
package io.tidemark.coordinator.pacing;

import org.jspecify.annotations.NullMarked;
