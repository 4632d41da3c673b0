/** Marrowgate's back office on top of its main job: the traffic, and what its tables must hold. */
@NullMarked
package io.tidemark.bench.backoffice;

import org.jspecify.annotations.NullMarked;
