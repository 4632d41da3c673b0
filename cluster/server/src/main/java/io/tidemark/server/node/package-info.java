/** Puts the roles of one node together. */
@NullMarked
package io.tidemark.server.node;

import org.jspecify.annotations.NullMarked;
