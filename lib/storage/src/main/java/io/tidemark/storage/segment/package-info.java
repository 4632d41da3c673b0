/** Immutable files of rows in scan order, and how to find, scan and merge them. */
@NullMarked
package io.tidemark.storage.segment;

import org.jspecify.annotations.NullMarked;
