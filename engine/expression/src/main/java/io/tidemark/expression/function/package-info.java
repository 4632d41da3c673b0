/** The built-in functions, operators and casts, each with its types and its loop over rows. */
@NullMarked
package io.tidemark.expression.function;

import org.jspecify.annotations.NullMarked;
