/**
 * Takes new views through their history, and checks that a replacement may take its old version's
 * place.
 */
@NullMarked
package io.tidemark.coordinator.builds;

import org.jspecify.annotations.NullMarked;
