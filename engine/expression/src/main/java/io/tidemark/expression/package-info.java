/** SQL functions and their vectorised evaluation. */
@NullMarked
package io.tidemark.expression;

import org.jspecify.annotations.NullMarked;
