package io.tidemark.protocol;

import io.tidemark.plan.source.ReadingOption;
import java.util.List;

/**
 * The latest change of a source's {@link ReadingOption}s.
 *
 * @param values theirs since then
 * @param offsets by partition, from where all accepted events were read by these values. Further
 *     partitions have 0.
 */
public record ReadingChange(List<String> values, long[] offsets) {}
