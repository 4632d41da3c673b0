/** Rows in memory, and the indexes that find them. */
@NullMarked
package io.tidemark.storage.table;

import org.jspecify.annotations.NullMarked;
