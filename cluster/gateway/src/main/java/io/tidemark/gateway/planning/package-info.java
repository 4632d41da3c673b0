/** Turns SQL text into plans away from the event loops, and caches them. */
@NullMarked
package io.tidemark.gateway.planning;

import org.jspecify.annotations.NullMarked;
