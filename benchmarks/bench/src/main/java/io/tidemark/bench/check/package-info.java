/** Recomputes Marrowgate's tables from the events, with none of the engine's operators. */
@NullMarked
package io.tidemark.bench.check;

import org.jspecify.annotations.NullMarked;
