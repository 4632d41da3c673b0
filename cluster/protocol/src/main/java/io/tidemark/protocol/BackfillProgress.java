package io.tidemark.protocol;

import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.types.RelationId;
import java.util.SortedMap;

/**
 * How much history a new view has taken in.
 *
 * @param loadedShards it has loaded the shards below this of the tables and views that it reads
 * @param offsets its own next offsets in each source that it reads
 * @param audits for those of the sources whose events it must judge as they did
 * @param cuts for those in which it starts after the origins. Each is final once the view is level.
 */
public record BackfillProgress(
    int loadedShards,
    SortedMap<RelationId, long[]> offsets,
    SortedMap<RelationId, ReplayAudit> audits,
    SortedMap<RelationId, RejectedOffsets.Cut> cuts) {}
