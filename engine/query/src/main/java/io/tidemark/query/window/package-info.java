/** Window functions, and the aggregates of sorted values, over rows that are held in memory. */
@NullMarked
package io.tidemark.query.window;

import org.jspecify.annotations.NullMarked;
