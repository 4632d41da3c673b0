/** The record of a run. */
@NullMarked
package io.tidemark.checker.history;

import org.jspecify.annotations.NullMarked;
