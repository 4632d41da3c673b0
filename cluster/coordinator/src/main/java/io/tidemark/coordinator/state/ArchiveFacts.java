package io.tidemark.coordinator.state;

import java.util.SortedMap;

/**
 * What leaders have learned of a source's archive, and may not be able to find out again.
 *
 * @param mirrors the source's option that lists those it had followed, or nothing
 * @param claim see {@link io.tidemark.plan.catalog.ArchiveOptions#claim}
 * @param isClaimed whether it has been found begun, so that an empty folder is not its place
 * @param agreed by partition, the offset before which its files have what the source counts
 */
public record ArchiveFacts(
    String url, String mirrors, String claim, boolean isClaimed, SortedMap<Integer, Long> agreed) {}
