package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nobody opens a further reader of a stream that has only one. */
class OneReaderTest {
  private static final String VIEW =
      "CREATE MATERIALIZED VIEW wired AS SELECT count(*) AS n FROM wires";

  private final EventLog wires = new EventLog(1);
  private final Payments nodes =
      new Payments(SimulatedCluster.Shape.small(3), Map.of("wires", wires));

  OneReaderTest() {
    nodes.runAndWait(Bank.SCHEMA.getFirst());
  }

  @Test
  void aViewThatWouldNeedAReplayIsRefused() {
    wires.allowOneReader(true);

    assertThatThrownBy(() -> nodes.runAndWait(VIEW))
        .hasMessageContaining("cannot be read a second time");
    assertThat(wires.readersOpened()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workersWarmUpOnlyOnStreamsWithFurtherReaders(boolean onlyOne) {
    nodes.runAndWait(VIEW);
    wires.allowOneReader(onlyOne);
    nodes.kill(0, 1, 2);
    int before = wires.readersOpened();

    nodes.start(0, 1);
    nodes.simulation.runFor(Duration.ofSeconds(3));
    nodes.start(2);
    nodes.simulation.runFor(Duration.ofSeconds(20));

    assertThat(wires.readersOpened() - before)
        .isPositive()
        .matches(opened -> (opened == 1) == onlyOne);
  }

  @Test
  void resumeMakesNoTrialAndTheSourceStopsAgain() {
    nodes.runAndWait(VIEW);
    wires.breakReaders();
    nodes.simulation.runFor(Duration.ofSeconds(3));
    assertThatThrownBy(() -> nodes.runAndWait("ALTER SOURCE wires RESUME"))
        .hasMessageContaining("the log is broken");
    wires.allowOneReader(true);
    int before = wires.readersOpened();

    nodes.runAndWait("ALTER SOURCE wires RESUME");

    assertThat(wires.readersOpened()).isEqualTo(before + 1);
    assertThat(nodes.query("SELECT state FROM tidemark.sources")).containsExactly("stopped");
  }
}
