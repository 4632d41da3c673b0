/** A replicated log on a Raft library. */
@NullMarked
package io.tidemark.consensus;

import org.jspecify.annotations.NullMarked;
