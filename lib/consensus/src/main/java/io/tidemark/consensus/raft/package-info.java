/** MicroRaft, fitted to our loops, disk and network. */
@NullMarked
package io.tidemark.consensus.raft;

import org.jspecify.annotations.NullMarked;
