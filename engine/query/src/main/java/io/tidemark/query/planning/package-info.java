/** Chooses operators and access paths for a relational plan. */
@NullMarked
package io.tidemark.query.planning;

import org.jspecify.annotations.NullMarked;
