/** A voter's log, in memory and on its disk. */
@NullMarked
package io.tidemark.consensus.log;

import org.jspecify.annotations.NullMarked;
