/** Protobuf messages whose schemas lie in a registry. */
@NullMarked
package io.tidemark.connectors.protobuf;

import org.jspecify.annotations.NullMarked;
