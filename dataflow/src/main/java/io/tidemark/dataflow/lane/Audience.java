package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** The edges that start at one origin, and which of them are listening just now. */
final class Audience {
  private final List<Sender> all = new ArrayList<>();
  private final List<Sender> listening = new ArrayList<>();

  void add(Sender sender) {
    all.add(sender);
  }

  /** Lets only the edges of some views listen, and returns whether there are any. */
  boolean tuneIn(Predicate<RelationId> views) {
    listening.clear();
    for (Sender sender : all) {
      if (views.test(sender.view())) {
        listening.add(sender);
      }
    }
    return isListening();
  }

  boolean tuneIn(Dataflow.Backfill backfill, int shard, Dataflow.Phase phase) {
    return tuneIn(view -> backfill.phase(view, shard) == phase);
  }

  boolean isListening() {
    return !listening.isEmpty();
  }

  void publish(Batch rows) {
    if (rows.size() > 0) {
      listening.forEach(sender -> sender.accept(rows));
    }
  }

  /** Adds stored rows, also those that hold errors. */
  void publish(RowReader reader, BytesVector keys, BytesVector values) {
    publish(reader.read(keys, values));
    publishFailures(reader, 1);
  }

  /** Takes back the stored rows of an aggregate. */
  void retract(RowReader reader, BytesVector keys, BytesVector values) {
    Batch rows = reader.read(keys, values);
    long[] weights = new long[rows.size()];
    Arrays.fill(weights, -1);
    publish(new Batch(rows.columns(), rows.size(), weights));
    publishFailures(reader, -1);
  }

  private void publishFailures(RowReader reader, long weight) {
    for (RowReader.FailedRow row : reader.failures()) {
      listening.forEach(sender -> sender.acceptFailed(row, weight));
    }
  }
}
