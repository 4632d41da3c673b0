/** Measures what faults cost. */
@NullMarked
package io.tidemark.checker.timing;

import org.jspecify.annotations.NullMarked;
