package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.function.Function;

/** Takes the changes that a node makes, for the routes from it that are listening just now. */
public interface ActiveRoutes {
  /**
   * A task of a view's next version that shows the same table in its own way, to its own routes.
   */
  interface Follower {
    StageSchedule.Task task();

    ActiveRoutes activeRoutes();
  }

  List<? extends Follower> followers();

  boolean isListening();

  /** Passes on changes of rows that are not stored. */
  void publish(Batch rows);

  /** Passes on changes of rows whose stored keys follow from their columns. */
  void publish(Batch rows, StoredLayout layout);

  void publish(Batch rows, List<SqlType> types, Function<Batch, BytesVector> keysOf);

  /** Adds stored rows, also those that hold errors. */
  void publish(RowReader reader, BytesVector keys, BytesVector values);

  /** Takes back stored rows. */
  void retract(RowReader reader, BytesVector keys, BytesVector values);

  /** Counts rows that the node has written to its table, whether or not anyone listens. */
  void countWritten(int rows);
}
