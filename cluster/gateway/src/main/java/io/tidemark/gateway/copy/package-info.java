/** The text and CSV formats of COPY. */
@NullMarked
package io.tidemark.gateway.copy;

import org.jspecify.annotations.NullMarked;
