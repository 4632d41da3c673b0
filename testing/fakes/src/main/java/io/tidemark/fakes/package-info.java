/** A seeded clock, disk and network for deterministic tests. */
@NullMarked
package io.tidemark.fakes;

import org.jspecify.annotations.NullMarked;
