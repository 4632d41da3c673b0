/** Decides who may do what. */
@NullMarked
package io.tidemark.plan.access;

import org.jspecify.annotations.NullMarked;
