/** Computes what a query should answer at an epoch. */
@NullMarked
package io.tidemark.checker.model;

import org.jspecify.annotations.NullMarked;
