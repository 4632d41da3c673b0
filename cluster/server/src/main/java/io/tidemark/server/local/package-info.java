/** A cluster of node processes on this machine. */
@NullMarked
package io.tidemark.server.local;

import org.jspecify.annotations.NullMarked;
