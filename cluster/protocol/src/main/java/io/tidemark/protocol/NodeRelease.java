package io.tidemark.protocol;

import io.tidemark.types.ClusterVersion;

/**
 * What a node runs.
 *
 * @param newestVersion its {@link ClusterVersion#NEWEST}
 */
public record NodeRelease(String name, int newestVersion) {}
