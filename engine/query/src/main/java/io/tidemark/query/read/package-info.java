/** Reads stored rows: by key in place or at another copy, and in pages next to the data. */
@NullMarked
package io.tidemark.query.read;

import org.jspecify.annotations.NullMarked;
