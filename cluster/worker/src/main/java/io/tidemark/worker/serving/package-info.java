/** A serving node's replicas, which follow the workers' and never count as copies. */
@NullMarked
package io.tidemark.worker.serving;

import org.jspecify.annotations.NullMarked;
