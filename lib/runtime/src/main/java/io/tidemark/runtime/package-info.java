/** The clock, event loops, disk and network that all other code is given. */
@NullMarked
package io.tidemark.runtime;

import org.jspecify.annotations.NullMarked;
