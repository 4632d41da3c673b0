/** The replicas on one node: durability, compaction, restart and transfer. */
@NullMarked
package io.tidemark.storage.node;

import org.jspecify.annotations.NullMarked;
