/** Puts the main job under one kind of overload, and judges how the cluster holds up. */
@NullMarked
package io.tidemark.bench.overload;

import org.jspecify.annotations.NullMarked;
