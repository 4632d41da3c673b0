/** Binds expressions. */
@NullMarked
package io.tidemark.sql.bind.scalar;

import org.jspecify.annotations.NullMarked;
