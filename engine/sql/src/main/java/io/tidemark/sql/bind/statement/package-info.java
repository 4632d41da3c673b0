/** Binds statements. */
@NullMarked
package io.tidemark.sql.bind.statement;

import org.jspecify.annotations.NullMarked;
