/** Parses, binds and optimises SQL. */
@NullMarked
package io.tidemark.sql;

import org.jspecify.annotations.NullMarked;
