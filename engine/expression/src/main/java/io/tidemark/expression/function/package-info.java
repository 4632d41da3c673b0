/**
 * Finds the function, operator or cast that a call means. Those of arrays, JSON and time zones are
 * here too.
 */
@NullMarked
package io.tidemark.expression.function;

import org.jspecify.annotations.NullMarked;
