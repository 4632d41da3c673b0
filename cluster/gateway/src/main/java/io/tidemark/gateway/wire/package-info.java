/** Connections and the messages of PostgreSQL's protocol, version 3.0. */
@NullMarked
package io.tidemark.gateway.wire;

import org.jspecify.annotations.NullMarked;
