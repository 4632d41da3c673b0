/** Binds queries. */
@NullMarked
package io.tidemark.sql.bind.query;

import org.jspecify.annotations.NullMarked;
