/** Expressions and relational plans. */
@NullMarked
package io.tidemark.plan;

import org.jspecify.annotations.NullMarked;
