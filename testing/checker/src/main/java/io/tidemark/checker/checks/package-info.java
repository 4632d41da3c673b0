/** One check for each promise. They need only a history. */
@NullMarked
package io.tidemark.checker.checks;

import org.jspecify.annotations.NullMarked;
