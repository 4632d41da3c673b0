/** Fills Kafka first, and then measures what it costs an engine to work through all of it. */
@NullMarked
package io.tidemark.bench.backlog;

import org.jspecify.annotations.NullMarked;
