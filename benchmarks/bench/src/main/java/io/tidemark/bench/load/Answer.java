package io.tidemark.bench.load;

import java.util.List;

/**
 * What a query returned, and between which instants of {@link System#nanoTime} it ran.
 *
 * @param rows each row's values, with {@code |} between
 */
public record Answer(Query query, long sentNanos, long receivedNanos, List<String> rows) {}
