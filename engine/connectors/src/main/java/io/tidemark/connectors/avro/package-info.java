/** Avro records whose schemas lie in a registry. */
@NullMarked
package io.tidemark.connectors.avro;

import org.jspecify.annotations.NullMarked;
