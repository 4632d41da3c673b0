package io.tidemark.coordinator.state;

import io.tidemark.coordinator.state.ClusterState.Reply;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.Receipts;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The outcomes of each gateway's requests, so that one that comes again runs only once. */
record ReceiptBook(SortedMap<NodeId, SortedMap<Long, Receipts>> receipts) {
  private static final Logger LOG = LoggerFactory.getLogger(ReceiptBook.class);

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

  static Outcome done(Object result) {
    return new Outcome.Done(Codec.encode(result));
  }

  /**
   * A change is worked out before any of it is kept, so even a bug in that fails only its request.
   */
  static Outcome failure(RuntimeException cause) {
    if (cause instanceof SqlException refusal) {
      return Outcome.Failed.of(refusal);
    }
    LOG.error("A command could not be applied, and has no effect", cause);
    return new Outcome.Failed(
        SqlState.INTERNAL_ERROR, "internal error; the coordinators' logs have its cause");
  }
}
