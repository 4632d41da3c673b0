/** The operators of a query. Each pulls batches from its inputs and does bounded work in a call. */
@NullMarked
package io.tidemark.query.operator;

import org.jspecify.annotations.NullMarked;
