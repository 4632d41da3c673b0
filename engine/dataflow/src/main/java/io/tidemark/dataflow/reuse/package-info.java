/** Decides which state a view's new version takes over from the old one. */
@NullMarked
package io.tidemark.dataflow.reuse;

import org.jspecify.annotations.NullMarked;
