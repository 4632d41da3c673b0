package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.PartialPipeline;
import io.tidemark.dataflow.pipeline.RowPicker;
import io.tidemark.dataflow.runner.ActiveRoutes;
import io.tidemark.dataflow.runner.StoredRows;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The routes that start at one origin, and which of them are listening just now. */
final class WiredRoutes implements ActiveRoutes {
  private final Wiring wiring;
  private final List<Route> listening = new ArrayList<>();
  private final List<Partial> partial = new ArrayList<>();
  private final List<WiredFollower> followers = new ArrayList<>();

  /** Routes that hear only of the stored rows with some keys. */
  private record Partial(WiredRoutes activeRoutes, Predicate<byte[]> keys) {
    int[] rowsAmong(BytesVector storedKeys) {
      return IntStream.range(0, storedKeys.size)
          .filter(row -> keys.test(storedKeys.bytes(row)))
          .toArray();
    }
  }

  record WiredFollower(StageSchedule.Task task, StoredRows rows, WiredRoutes activeRoutes)
      implements ActiveRoutes.Follower {}

  WiredRoutes(Wiring wiring) {
    this.wiring = wiring;
  }

  /** Lets only the routes of some views listen. */
  void tuneIn(List<Route> routes, Predicate<RelationId> views) {
    listening.clear();
    partial.clear();
    followers.clear();
    for (Route route : routes) {
      if (views.test(route.view())) {
        listening.add(route);
      }
    }
  }

  void addPartial(WiredRoutes activeRoutes, Predicate<byte[]> keys) {
    partial.add(new Partial(activeRoutes, keys));
  }

  /** Lets a follower hear of stored rows. A runner that publishes others has to tell it itself. */
  void add(WiredFollower follower) {
    if (follower.activeRoutes.isListening()) {
      followers.add(follower);
    }
  }

  @Override
  public List<WiredFollower> followers() {
    return followers;
  }

  @Override
  public boolean isListening() {
    return !listening.isEmpty() || !partial.isEmpty() || !followers.isEmpty();
  }

  @Override
  public void publish(Batch rows) {
    if (rows.size() > 0) {
      wiring.sendAll(listening, rows);
    }
  }

  @Override
  public void publish(Batch rows, StoredLayout layout) {
    publish(rows, layout.relation().types(), layout::keysOf);
  }

  @Override
  public void publish(Batch rows, List<SqlType> types, Function<Batch, BytesVector> keysOf) {
    publish(rows);
    for (Partial some : partial) {
      int[] chosen = some.rowsAmong(keysOf.apply(rows));
      some.activeRoutes.publish(
          new RowPicker(types, ExprTrees.allColumns(types.size()))
              .pick(rows, chosen, chosen.length));
    }
  }

  @Override
  public void publish(RowReader reader, BytesVector keys, BytesVector values) {
    send(reader, keys, values, 1);
  }

  @Override
  public void retract(RowReader reader, BytesVector keys, BytesVector values) {
    send(reader, keys, values, -1);
  }

  private void send(RowReader reader, BytesVector keys, BytesVector values, int sign) {
    for (WiredFollower follower : followers) {
      wiring.workFor(
          follower.task,
          () -> follower.activeRoutes.send(follower.rows.reader(), keys, values, sign));
    }
    if (listening.isEmpty() && partial.isEmpty()) {
      return;
    }
    Batch rows = reader.read(keys, values);
    publish(sign > 0 ? rows : retracted(rows));
    for (int i = 0; !listening.isEmpty() && i < reader.failures().size(); i++) {
      sendFailed(reader, i, reader.soundColumnsOf(i, keys, values), sign);
    }
    for (Partial some : partial) {
      int[] chosen = some.rowsAmong(keys);
      some.activeRoutes.send(reader, picked(keys, chosen), picked(values, chosen), sign);
    }
  }

  /** A value that fails is no error for a view that does not read it, just as for a query. */
  private void sendFailed(
      RowReader reader, int failure, Vector @Nullable [] soundColumns, int sign) {
    for (Route route : listening) {
      Relation target = route.task().graph().relation();
      boolean isIndex = target instanceof Relation.View view && view.isIndex();
      RowReader.FailedRow row =
          isIndex
              ? reader.asIndexed(failure, target.columns().size() - target.addedValues().size())
              : reader.failures().get(failure);
      long weight = sign * row.copies();
      Vector[] sound = row.exists() ? row.known() : soundColumns;
      Sender sender = wiring.sender(route, 1);
      boolean goesByColumn =
          row.exists()
              ? route.edge().origin() instanceof Edge.Stored
              : route.edge().readsOnlyItsColumnsIn(target);
      if (sound == null || !goesByColumn) {
        sender.acceptFailed(row, weight);
      } else if (PartialPipeline.areKnown(route.edge().pipeline().columnsRead(), sound)) {
        wiring.send(route, new Batch(sound, 1, new long[] {weight}));
      } else if (isIndex) {
        sender.acceptFailed(row.exceptIn(sound), weight);
      } else {
        sender.acceptFailed(row, weight);
      }
    }
  }

  private static Batch retracted(Batch rows) {
    long[] weights = new long[rows.size()];
    Arrays.setAll(weights, row -> -rows.weight(row));
    return new Batch(rows.columns(), rows.size(), weights);
  }

  private static BytesVector picked(BytesVector from, int[] rows) {
    BytesVector picked = new BytesVector();
    picked.gather(from, rows, rows.length);
    return picked;
  }

  @Override
  public void countWritten(int rows) {
    wiring.meter.countOutput(rows);
  }
}
