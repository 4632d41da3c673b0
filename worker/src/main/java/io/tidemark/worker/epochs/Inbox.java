package io.tidemark.worker.epochs;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.types.NodeId;
import io.tidemark.worker.DataMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Collects the rows that members send for one epoch, and aligns their barriers. */
final class Inbox {
  private final Map<Stream, Count> counts = new HashMap<>();
  private final Map<Integer, Map<Integer, List<byte[]>>> parcelsByStage = new HashMap<>();

  private record Stream(int stage, NodeId sender) {}

  private static final class Count {
    int received;
    int total;
  }

  void add(NodeId sender, DataMessage.Rows rows) {
    Count count = counts.computeIfAbsent(new Stream(rows.stage(), sender), _ -> new Count());
    count.received++;
    count.total = Math.max(count.total, rows.total());
    for (Dataflow.Parcel parcel : rows.parcels()) {
      parcelsByStage
          .computeIfAbsent(parcel.stage(), _ -> new HashMap<>())
          .computeIfAbsent(parcel.shard(), _ -> new ArrayList<>())
          .add(parcel.rows());
    }
  }

  /** Returns the senders from which some of a stage's output, or its barrier, has yet to come. */
  List<NodeId> missing(int stage, List<NodeId> senders) {
    return senders.stream()
        .filter(sender -> {
          Count count = counts.get(new Stream(stage, sender));
          return count == null || count.received != count.total;
        })
        .toList();
  }

  /** Removes and returns a stage's input, by shard. */
  Map<Integer, List<byte[]>> take(int stage) {
    return Objects.requireNonNullElse(parcelsByStage.remove(stage), Map.of());
  }
}
