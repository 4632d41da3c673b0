/** Doubles the workers and halves them again under the main job's load. */
@NullMarked
package io.tidemark.bench.elastic;

import org.jspecify.annotations.NullMarked;
