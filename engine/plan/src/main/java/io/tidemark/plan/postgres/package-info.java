/** A catalog as PostgreSQL's clients expect to find it, in pg_catalog and information_schema. */
@NullMarked
package io.tidemark.plan.postgres;

import org.jspecify.annotations.NullMarked;
