/** The pieces from which deltas, files and transfers are made. */
@NullMarked
package io.tidemark.storage.format;

import org.jspecify.annotations.NullMarked;
