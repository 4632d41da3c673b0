/** A continuous backup beside the main job, and the check of what it restores. */
@NullMarked
package io.tidemark.bench.backup;

import org.jspecify.annotations.NullMarked;
