/** Applies statements to a catalog, with PostgreSQL's rules and errors. */
@NullMarked
package io.tidemark.plan.ddl;

import org.jspecify.annotations.NullMarked;
