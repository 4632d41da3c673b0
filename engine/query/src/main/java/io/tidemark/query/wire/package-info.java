/** The byte format of requests and their results. */
@NullMarked
package io.tidemark.query.wire;

import org.jspecify.annotations.NullMarked;
