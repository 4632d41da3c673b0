/** A cluster on this machine, and the ways to make it fail. */
@NullMarked
package io.tidemark.checker.faults;

import org.jspecify.annotations.NullMarked;
