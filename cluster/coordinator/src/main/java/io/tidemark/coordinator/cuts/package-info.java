/** Lets sources meet by the arrival of their events, whatever times their records carry. */
@NullMarked
package io.tidemark.coordinator.cuts;

import org.jspecify.annotations.NullMarked;
