package io.tidemark.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskHogsTest {
  @ParameterizedTest
  @CsvSource({"1, false, false", "500, false, true", "1, true, true"})
  void pinsAreInTheWayOnlyIfTheyHoldMuch(long pinnedBytes, boolean isDropped, boolean expected) {
    NodeId worker = new NodeId("a");
    var node = new Simulation(0).addNode(worker, _ -> {});
    node.start();
    DiskHogs hogs = new DiskHogs(node.platform().clock());
    RelationId table = new RelationId(1000);
    hogs.accept(
        worker,
        new ToCoordinator.StorageStatus(
            List.of(
                new ToCoordinator.Bytes(table, "live rows", 0, 1000),
                new ToCoordinator.Bytes(table, "pinned versions", 0, pinnedBytes)),
            0,
            new TreeMap<>()),
        new ToCoordinator.Strain(0, 0, 0.01, 10, false));

    assertThat(hogs.pinsAreInTheWay(_ -> isDropped, _ -> true)).isEqualTo(expected);
  }
}
