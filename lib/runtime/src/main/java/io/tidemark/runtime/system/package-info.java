/** The real clock, threads and disk. */
@NullMarked
package io.tidemark.runtime.system;

import org.jspecify.annotations.NullMarked;
