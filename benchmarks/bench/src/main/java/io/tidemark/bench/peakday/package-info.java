/** The peak day: the main job and the dashboards, with all kinds of trouble at random times. */
@NullMarked
package io.tidemark.bench.peakday;

import org.jspecify.annotations.NullMarked;
