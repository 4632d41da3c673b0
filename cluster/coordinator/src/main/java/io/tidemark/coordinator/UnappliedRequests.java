package io.tidemark.coordinator;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.RequestId;
import io.tidemark.types.NodeId;
import java.util.HashSet;
import java.util.Set;

/**
 * The DDL that a leader has appended and not yet applied. Gateways repeat a request until it is
 * answered, so a log that had fallen behind would otherwise get ever more to do.
 */
final class UnappliedRequests {
  private final Set<Key> appended = new HashSet<>();

  private record Key(NodeId gateway, RequestId id) {}

  /** Returns false for a repeat of DDL that is on its way into the log. */
  boolean add(CommitLogRecord.Submitted request) {
    RequestId id = new RequestId(request.id().client(), request.id().sequence(), 0);
    return !(request.command() instanceof Command.Define)
        || appended.add(new Key(request.gateway(), id));
  }

  void forgetApplied(ClusterState state) {
    appended.removeIf(key -> !state.receiptsOf(key.gateway, key.id).isNew(key.id));
  }
}
