/** The rules by which a source reads fields, whatever their format. */
@NullMarked
package io.tidemark.connectors.decoding;

import org.jspecify.annotations.NullMarked;
