/**
 * The peak day: the main job, the dashboards and the fraud rules, with troubles at random times.
 */
@NullMarked
package io.tidemark.bench.peakday;

import org.jspecify.annotations.NullMarked;
