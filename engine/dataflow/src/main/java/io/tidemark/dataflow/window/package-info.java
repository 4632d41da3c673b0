/** Incremental window functions. */
@NullMarked
package io.tidemark.dataflow.window;

import org.jspecify.annotations.NullMarked;
