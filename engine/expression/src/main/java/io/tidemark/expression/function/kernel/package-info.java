/** What every function is made of: its types, its arguments, its loop over rows and its limits. */
@NullMarked
package io.tidemark.expression.function.kernel;

import org.jspecify.annotations.NullMarked;
