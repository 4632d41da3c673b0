package io.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.KnownHistory;
import io.tidemark.protocol.Lineage;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCheckTest {
  private static final NodeId WORKER = new NodeId("w");

  private final ClusterState state = ClusterState.empty();
  private WorkerHeartbeats workers;

  /** The log says that generation 1 committed nothing. The worker's folder names no cluster. */
  @ParameterizedTest
  @CsvSource({"0, 1, true", "0, 2, false", "7, 1, false"})
  void aNamesakeIsAStrangerOnlyIfItsHistoryPartedUnderAnEarlierRelease(
      long idOfSecond, long generationOfCommit, boolean isStranger) {
    begin(1, Lineage.NO_ID);
    begin(2, idOfSecond);
    new Simulation(1)
        .addNode(
            new NodeId("c"),
            platform -> workers = new WorkerHeartbeats(platform.clock(), platform.network()))
        .start();
    KnownHistory known = KnownHistory.NONE.sealing(List.of(new Stamp(generationOfCommit, 47)));
    workers.accept(WORKER, Statuses.knowing(known, true), true);

    NodeId self = new NodeId("c");
    HistoryCheck check = new HistoryCheck(self, "c", workers, new RollCall(self), 1, () -> false);

    assertThat(check.isStranger(state, WORKER)).isEqualTo(isStranger);
    assertThat(check.ahead(state)).isEqualTo(isStranger ? List.of() : List.of(WORKER));
  }

  private void begin(long generation, long id) {
    Placement old = state.placement();
    Placement next =
        new Placement(
            generation,
            generation,
            Stamp.ORIGIN,
            old.lineage().then(generation, 0).naming(generation, id),
            List.of(),
            new TreeMap<>(Map.of(WORKER, "w:1")),
            old.redundancy(),
            List.of(),
            old.grid());
    state.apply(new CommitLogRecord.Place(PlacementChange.between(old, next), 1));
    assertThat(state.placement().generation()).isEqualTo(generation);
  }
}
