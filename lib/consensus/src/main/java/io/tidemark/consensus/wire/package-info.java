/** What voters say to each other. */
@NullMarked
package io.tidemark.consensus.wire;

import org.jspecify.annotations.NullMarked;
