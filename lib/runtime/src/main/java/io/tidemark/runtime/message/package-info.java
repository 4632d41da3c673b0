/** The encoding of messages between nodes of one build. */
@NullMarked
package io.tidemark.runtime.message;

import org.jspecify.annotations.NullMarked;
