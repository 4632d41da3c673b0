/** Clients that record what they send and get. They need only addresses. */
@NullMarked
package io.tidemark.checker.workload;

import org.jspecify.annotations.NullMarked;
