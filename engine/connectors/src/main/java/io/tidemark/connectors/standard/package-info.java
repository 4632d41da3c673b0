/** The list of the connectors that come with the engine. */
@NullMarked
package io.tidemark.connectors.standard;

import org.jspecify.annotations.NullMarked;
