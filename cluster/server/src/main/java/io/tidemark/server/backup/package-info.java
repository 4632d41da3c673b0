/** Copies one epoch of a cluster into a folder, and starts a new cluster from it. */
@NullMarked
package io.tidemark.server.backup;

import org.jspecify.annotations.NullMarked;
