/** Measures what failures of nodes cost the clients of the main job. */
@NullMarked
package io.tidemark.bench.failover;

import org.jspecify.annotations.NullMarked;
