/** The operators and functions of text. */
@NullMarked
package io.tidemark.expression.function.text;

import org.jspecify.annotations.NullMarked;
