/** Chains of filters and projections, fused and run over batches. */
@NullMarked
package io.tidemark.dataflow.pipeline;

import org.jspecify.annotations.NullMarked;
