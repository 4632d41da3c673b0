/** Open-loop load: events into Kafka, and queries over the PostgreSQL protocol. */
@NullMarked
package io.tidemark.bench.load;

import org.jspecify.annotations.NullMarked;
