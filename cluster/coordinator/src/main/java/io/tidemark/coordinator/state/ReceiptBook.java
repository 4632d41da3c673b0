package io.tidemark.coordinator.state;

import io.tidemark.coordinator.state.ClusterState.Reply;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.Receipts;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.ToGateway;
import io.tidemark.types.NodeId;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** The outcomes of each gateway's requests, so that one that comes again runs only once. */
record ReceiptBook(SortedMap<NodeId, SortedMap<Long, Receipts>> receipts) {

  Receipts of(NodeId gateway, RequestId id) {
    return receipts
        .getOrDefault(gateway, Collections.emptySortedMap())
        .getOrDefault(id.client(), Receipts.NONE);
  }

  Reply settle(CommitLogRecord.Submitted request, Outcome outcome) {
    // A look-up can run again. Its answer holds a catalog, and receipts pile up behind a long
    // build.
    if (request.command() instanceof Command.FindPinned) {
      return new Reply(request.gateway(), new ToGateway.Settled(request.id(), outcome));
    }
    return settle(request.gateway(), request.id(), outcome);
  }

  Reply settle(NodeId gateway, RequestId id, Outcome outcome) {
    Receipts updated = of(gateway, id).with(id, outcome);
    receipts.computeIfAbsent(gateway, _ -> new TreeMap<>()).put(id.client(), updated);
    return new Reply(gateway, new ToGateway.Settled(id, outcome));
  }

  ReceiptBook copy() {
    SortedMap<NodeId, SortedMap<Long, Receipts>> copied = new TreeMap<>(receipts);
    copied.replaceAll((_, ofGateway) -> new TreeMap<>(ofGateway));
    return new ReceiptBook(copied);
  }
}
