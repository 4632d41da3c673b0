/** Expressions, relational plans, statements and the catalog. */
@NullMarked
package io.tidemark.plan;

import org.jspecify.annotations.NullMarked;
