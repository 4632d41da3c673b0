package io.tidemark.plan.progress;

import java.util.SortedMap;

/**
 * The rows of an upsert source whose keys its topic is known to lack. Once a user has accepted a
 * loss these may stay, and any other still shows a missed delete.
 *
 * @param acceptedMillis the last acceptance after which all partitions have been compared, or 0
 * @param prints for each partition that has such rows, the sum of their {@link
 *     io.tidemark.plan.source.KeyPrints}
 */
public record MissingKeys(long acceptedMillis, SortedMap<Integer, Long> prints) {}
