package io.tidemark.coordinator;

import static io.tidemark.types.ClusterVersion.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.LoggedDdl;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.protocol.ClusterReport.NodeReport;
import io.tidemark.protocol.NodeRelease;
import io.tidemark.types.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

class FinalizationTest {
  @Test
  void allNodesMustHaveTheLeadersVersion() {
    assertThat(Finalization.refusal(List.of(node("a", NEWEST), node("b", NEWEST)))).isNull();
    for (int other : new int[] {NEWEST - 1, NEWEST + 1}) {
      assertThat(Finalization.refusal(List.of(node("a", NEWEST), node("b", other))).message())
          .contains("b runs release " + other);
    }
  }

  @Test
  void theVersionRisesBetweenTwoEpochsAndLasts() {
    LoggedDdl log = new LoggedDdl();
    log.commitEpoch();

    log.submit(new Statement.FinalizeUpgrade());
    log.define(LoggedDdl.table("t"));

    var history = ClusterState.restore(log.state.snapshot()).history();
    assertThat(history.catalogOf(history.latest()).clusterVersion()).isZero();
    assertThat(history.newestCatalog().clusterVersion()).isEqualTo(NEWEST);
  }

  @Test
  void aCatalogOfALaterVersionIsRefused() {
    assertThatThrownBy(() -> Catalog.EMPTY.next().clusterVersion(NEWEST + 1).build())
        .hasMessageContaining("use a later release");
  }

  private static NodeReport node(String name, int version) {
    return new NodeReport(
        new NodeId(name),
        List.of(),
        "up",
        false,
        0,
        0,
        null,
        new NodeRelease("release " + version, version));
  }
}
