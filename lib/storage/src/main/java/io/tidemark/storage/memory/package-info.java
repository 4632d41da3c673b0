/** Memory outside the Java heap. */
@NullMarked
package io.tidemark.storage.memory;

import org.jspecify.annotations.NullMarked;
