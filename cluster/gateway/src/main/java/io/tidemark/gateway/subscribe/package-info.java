/** SUBSCRIBE: follows queries from epoch to epoch, once for all of a gateway's subscribers. */
@NullMarked
package io.tidemark.gateway.subscribe;

import org.jspecify.annotations.NullMarked;
