/** The encoding of stored records, and its schema. */
@NullMarked
package io.tidemark.runtime.codec;

import org.jspecify.annotations.NullMarked;
