/** The main job's scenario: sets it up, runs it, checks it and reports. */
@NullMarked
package io.tidemark.bench.marrowgate;

import org.jspecify.annotations.NullMarked;
