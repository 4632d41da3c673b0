/** The operators and functions of dates, times and intervals. */
@NullMarked
package io.tidemark.expression.function.time;

import org.jspecify.annotations.NullMarked;
