/** Deals the nodes of all views to an epoch's stages. */
@NullMarked
package io.tidemark.dataflow.schedule;

import org.jspecify.annotations.NullMarked;
