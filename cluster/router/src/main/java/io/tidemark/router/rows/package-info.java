/** Turns what the cluster reports into the rows of system tables. */
@NullMarked
package io.tidemark.router.rows;

import org.jspecify.annotations.NullMarked;
