/** The commit log, epochs, placement and recovery. */
@NullMarked
package io.tidemark.coordinator;

import org.jspecify.annotations.NullMarked;
