/** Nodes that come and go: draining, removing, stopping, and changing the coordinators. */
@NullMarked
package io.tidemark.coordinator.membership;

import org.jspecify.annotations.NullMarked;
