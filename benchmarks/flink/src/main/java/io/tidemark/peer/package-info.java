/** Runs SQL on Apache Flink, in a process of its own. */
@NullMarked
package io.tidemark.peer;

import org.jspecify.annotations.NullMarked;
