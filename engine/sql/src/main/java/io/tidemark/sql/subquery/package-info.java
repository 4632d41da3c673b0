/** Turns subqueries in expressions into joins. */
@NullMarked
package io.tidemark.sql.subquery;

import org.jspecify.annotations.NullMarked;
