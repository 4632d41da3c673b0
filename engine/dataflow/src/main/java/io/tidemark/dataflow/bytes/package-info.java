/** Short byte strings in bulk: hashing, interning and varints. */
@NullMarked
package io.tidemark.dataflow.bytes;

import org.jspecify.annotations.NullMarked;
