/** Compiles expressions to steps that each compute one vector. */
@NullMarked
package io.tidemark.expression.program;

import org.jspecify.annotations.NullMarked;
