package io.tidemark.protocol;

import io.tidemark.types.RelationId;
import java.util.SortedMap;

/**
 * What a replica holds at an epoch.
 *
 * @param sums of the hashes of the rows, for each relation that has any
 */
public record ReplicaDigest(int shard, long epoch, SortedMap<RelationId, Long> sums) {}
