/** Rewrites logical plans and lowers them to relational plans. */
@NullMarked
package io.tidemark.sql.optimize;

import org.jspecify.annotations.NullMarked;
