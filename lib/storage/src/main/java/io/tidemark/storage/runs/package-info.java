/** Ordered tables of counted rows, kept as sorted runs in the values of an ordinary table. */
@NullMarked
package io.tidemark.storage.runs;

import org.jspecify.annotations.NullMarked;
