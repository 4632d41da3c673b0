/** A replayable generator of a marketplace's orders, carts and stock moves. */
@NullMarked
package io.tidemark.connectors.marketplace;

import org.jspecify.annotations.NullMarked;
