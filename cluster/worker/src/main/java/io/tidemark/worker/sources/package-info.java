/** Reads a lane's share of the sources, for live views and for views that replay history. */
@NullMarked
package io.tidemark.worker.sources;

import org.jspecify.annotations.NullMarked;
