package io.tidemark.coordinator;

import io.tidemark.coordinator.pacing.InputQuota;
import io.tidemark.coordinator.pacing.Steering;
import io.tidemark.coordinator.placement.ReliableWorkers;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.sources.PartitionAssigner;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.protocol.ClusterReport.Decision;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Timings;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.List;

/** The leader's controllers, whose present outputs are the rows of {@code tidemark.decisions}. */
record Decisions(Steering pacing, PartitionAssigner readers, ReliableWorkers trust) {
  List<Decision> list(ClusterState state, WorkerHeartbeats workers) {
    Timings timings = state.placement().grid().timings();
    long lagMillis = state.history().latest().lagMillis();
    List<Decision> all = new ArrayList<>();
    all.add(new Decision("lag_millis", null, lagMillis));
    all.add(new Decision("behind", null, timings.isBehind(lagMillis) ? 1 : 0));
    all.add(
        new Decision("cluster_version", null, state.history().newestCatalog().clusterVersion()));
    all.add(new Decision("generation", null, state.placement().generation()));
    all.add(
        new Decision(
            "shards_with_two_copies",
            null,
            state.placement().shards().stream()
                .filter(shard -> shard.inSync().size() == 2)
                .count()));
    InputQuota quota = InputQuota.of(state, workers);
    all.add(
        new Decision(
            "stored_input_bytes",
            null,
            quota.storedBytes().values().stream().reduce(0L, Math::max)));
    all.add(new Decision("stored_input_quota_bytes", null, quota.quotaBytes()));
    all.addAll(
        pacing.decisions(
            state.history().newestCatalog(),
            state.history().latest(),
            timings,
            workers.worstStrain()));
    for (Placement.Member member : state.placement().members()) {
      all.add(new Decision("weight", member.node(), member.weight()));
      all.add(new Decision("partitions", member.node(), readers.countOf(member.node())));
    }
    for (NodeId node : workers.up()) {
      all.add(new Decision("probation_seconds", node, trust.probation(node).toSeconds()));
    }
    return all;
  }
}
