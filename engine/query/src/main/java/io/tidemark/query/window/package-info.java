/** Window functions, and the aggregates of sorted values. */
@NullMarked
package io.tidemark.query.window;

import org.jspecify.annotations.NullMarked;
