/** The main job during a rolling upgrade. */
@NullMarked
package io.tidemark.bench.upgrade;

import org.jspecify.annotations.NullMarked;
