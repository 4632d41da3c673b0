/** Sources: Kafka and the marketplace generator. */
@NullMarked
package io.tidemark.connectors;

import org.jspecify.annotations.NullMarked;
