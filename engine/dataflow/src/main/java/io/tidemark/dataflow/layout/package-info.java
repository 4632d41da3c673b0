/** How the rows of views and users' tables lie in a shard's tables. */
@NullMarked
package io.tidemark.dataflow.layout;

import org.jspecify.annotations.NullMarked;
