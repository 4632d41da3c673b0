/** The operators and functions of numbers. */
@NullMarked
package io.tidemark.expression.function.number;

import org.jspecify.annotations.NullMarked;
