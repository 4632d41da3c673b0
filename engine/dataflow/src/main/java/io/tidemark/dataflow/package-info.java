/** Incremental operators and the stages that run them. */
@NullMarked
package io.tidemark.dataflow;

import org.jspecify.annotations.NullMarked;
