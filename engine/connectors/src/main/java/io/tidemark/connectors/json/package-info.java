/** Decodes JSON events into column vectors. */
@NullMarked
package io.tidemark.connectors.json;

import org.jspecify.annotations.NullMarked;
