/** Decides how much of its work each view does in an epoch, and how much waits for the next. */
@NullMarked
package io.tidemark.dataflow.budget;

import org.jspecify.annotations.NullMarked;
