package io.tidemark.coordinator;

import io.tidemark.connectors.Connectors;
import io.tidemark.consensus.ReplicatedLog;
import io.tidemark.coordinator.epochs.BackfillMeter;
import io.tidemark.coordinator.epochs.Broadcast;
import io.tidemark.coordinator.epochs.EarlyWarmUps;
import io.tidemark.coordinator.epochs.EpochDriver;
import io.tidemark.coordinator.epochs.EpochSizer;
import io.tidemark.coordinator.epochs.InputQuota;
import io.tidemark.coordinator.epochs.PartitionAssigner;
import io.tidemark.coordinator.epochs.Resumptions;
import io.tidemark.coordinator.epochs.SourceWatch;
import io.tidemark.coordinator.membership.MembershipManager;
import io.tidemark.coordinator.membership.NodeRegistry;
import io.tidemark.coordinator.membership.WorkerReach;
import io.tidemark.coordinator.placement.PlacementManager;
import io.tidemark.coordinator.placement.ReplicaIndex;
import io.tidemark.coordinator.placement.StallDetector;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.reads.GatewayLeases;
import io.tidemark.coordinator.reads.PinTimers;
import io.tidemark.coordinator.sinks.SinkChecks;
import io.tidemark.coordinator.sinks.SinkSupervisor;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.state.Migration;
import io.tidemark.coordinator.state.Proposer;
import io.tidemark.coordinator.state.ReadableEpochs;
import io.tidemark.protocol.ClusterReport.Decision;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.StateFormat;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Platform;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import io.tidemark.coordinator.placement.ReliableWorkers;

/** The leader's controllers, whose present outputs are the rows of {@code tidemark.decisions}. */
record Decisions(EpochSizer pacing, PartitionAssigner readers, StallDetector stalls, ReliableWorkers trust) {
  List<Decision> list(ClusterState state, WorkerHeartbeats workers) {
    Timings timings = state.placement().grid().timings();
    long lagMillis = state.history().latest().lagMillis();
    List<Decision> all = new ArrayList<>();
    all.add(new Decision("lag_millis", null, lagMillis));
    all.add(new Decision("behind", null, timings.isBehind(lagMillis) ? 1 : 0));
    all.add(
        new Decision("cluster_version", null, state.history().newestCatalog().clusterVersion()));
    all.add(new Decision("generation", null, state.placement().generation()));
    all.add(new Decision("patience_millis", null, stalls.patienceNanos(timings) / 1_000_000));
    InputQuota quota = InputQuota.of(state, workers);
    all.add(
        new Decision(
            "stored_input_bytes",
            null,
            quota.storedBytes().values().stream().reduce(0L, Math::max)));
    all.add(new Decision("stored_input_quota_bytes", null, quota.quotaBytes()));
    all.addAll(pacing.decisions(workers.worstStrain()));
    for (Placement.Member member : state.placement().members()) {
      all.add(new Decision("weight", member.node(), member.weight()));
      all.add(new Decision("partitions", member.node(), readers.countOf(member.node())));
    }
    for (NodeId node : workers.up()) {
      all.add(
          new Decision(
              "probation_seconds", node, trust.probation(node).toSeconds()));
    }
    return all;
  }

}
