/** The results and errors of futures, as clients get them. */
@NullMarked
package io.tidemark.gateway.futures;

import org.jspecify.annotations.NullMarked;
