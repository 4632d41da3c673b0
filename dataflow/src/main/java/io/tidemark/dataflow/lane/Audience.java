package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.graph.Route;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** The routes that start at one origin, and which of them are listening just now. */
final class Audience {
  private final Wiring wiring;
  private final List<Route> listening = new ArrayList<>();

  Audience(Wiring wiring) {
    this.wiring = wiring;
  }

  /** Lets only the routes of some views listen, and returns whether there are any. */
  boolean tuneIn(List<Route> routes, Predicate<RelationId> views) {
    listening.clear();
    for (Route route : routes) {
      if (views.test(route.view())) {
        listening.add(route);
      }
    }
    return isListening();
  }

  boolean tuneIn(List<Route> routes, Dataflow.Backfill backfill, int shard, Dataflow.Phase phase) {
    return tuneIn(routes, view -> backfill.phase(view, shard) == phase);
  }

  boolean isListening() {
    return !listening.isEmpty();
  }

  void publish(Batch rows) {
    if (rows.size() > 0) {
      for (Route route : listening) {
        wiring.sender(route, rows.size()).accept(rows);
        wiring.settle();
      }
    }
  }

  /** Adds stored rows, also those that hold errors. */
  void publish(RowReader reader, BytesVector keys, BytesVector values) {
    publish(reader.read(keys, values));
    publishFailures(reader, 1);
  }

  /** Takes back stored rows that each occur once. */
  void retract(RowReader reader, BytesVector keys, BytesVector values) {
    Batch rows = reader.read(keys, values);
    long[] weights = new long[rows.size()];
    Arrays.fill(weights, -1);
    publish(new Batch(rows.columns(), rows.size(), weights));
    publishFailures(reader, -1);
  }

  private void publishFailures(RowReader reader, long weight) {
    for (RowReader.FailedRow row : reader.failures()) {
      listening.forEach(route -> wiring.sender(route, 1).acceptFailed(row, weight));
    }
  }
}
