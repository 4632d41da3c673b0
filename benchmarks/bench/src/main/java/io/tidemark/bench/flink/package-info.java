/** Gives Flink SQL the same backlog and the same cores as Tidemark. */
@NullMarked
package io.tidemark.bench.flink;

import org.jspecify.annotations.NullMarked;
