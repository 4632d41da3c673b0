package io.tidemark.bench.overload;

import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import java.time.Duration;
import java.util.List;

/** One thing that is done to the cluster. */
interface Trouble {
  /** Returns the marketplace that the run is to use, if the trouble starts at that instant. */
  default Marketplace shape(Marketplace usual, long startMillis) {
    return usual;
  }

  /** Returns how long Kafka is to keep a stream's events. */
  default Duration retention(EventStream stream, Duration usual) {
    return usual;
  }

  /** Gets ready while the cluster is still calm. */
  default void prepare(Stage stage) {}

  /** Does the trouble on a thread of its own, which is interrupted when the run ends. */
  default void inflict(Stage stage) throws Exception {}

  /** Returns the answers that it got itself, once it has ended. */
  default Scenario.Told told() {
    return new Scenario.Told(List.of(), List.of());
  }
}
