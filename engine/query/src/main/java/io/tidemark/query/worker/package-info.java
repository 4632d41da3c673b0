/** Serves the requests that gateways send to shards. */
@NullMarked
package io.tidemark.query.worker;

import org.jspecify.annotations.NullMarked;
