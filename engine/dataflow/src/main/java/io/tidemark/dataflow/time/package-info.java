/** Lets rows in and out of a view as the epochs pass the times that its conditions name. */
@NullMarked
package io.tidemark.dataflow.time;

import org.jspecify.annotations.NullMarked;
