/** Schemas that lie in a registry, and the records that name them. */
@NullMarked
package io.tidemark.connectors.registry;

import org.jspecify.annotations.NullMarked;
