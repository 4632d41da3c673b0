/** GROUP BY: groups, their accumulators, and the bytes that both are stored and sent as. */
@NullMarked
package io.tidemark.dataflow.aggregate;

import org.jspecify.annotations.NullMarked;
