/** The rule by which a voter that has started earns the right to vote. */
@NullMarked
package io.tidemark.consensus.restart;

import org.jspecify.annotations.NullMarked;
