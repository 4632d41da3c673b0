/**
 * The plan that the binder builds and the optimiser rewrites. Its columns have ids, not positions.
 */
@NullMarked
package io.tidemark.sql.logical;

import org.jspecify.annotations.NullMarked;
