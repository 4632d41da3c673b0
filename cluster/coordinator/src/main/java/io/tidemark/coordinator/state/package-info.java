/** The state that the commit log builds, the same on every coordinator. */
@NullMarked
package io.tidemark.coordinator.state;

import org.jspecify.annotations.NullMarked;
