/** SQL types, column batches, identifiers and errors. */
@NullMarked
package io.tidemark.types;

import org.jspecify.annotations.NullMarked;
