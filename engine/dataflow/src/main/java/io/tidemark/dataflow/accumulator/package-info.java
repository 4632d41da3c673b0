/** The running state of each aggregate function, held as columns with one entry for each group. */
@NullMarked
package io.tidemark.dataflow.accumulator;

import org.jspecify.annotations.NullMarked;
