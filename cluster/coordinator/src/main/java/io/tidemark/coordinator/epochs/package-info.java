/** Opens and commits the epochs of one generation. */
@NullMarked
package io.tidemark.coordinator.epochs;

import org.jspecify.annotations.NullMarked;
