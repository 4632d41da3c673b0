package io.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.Stamp;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PlacementTest {
  /** Generation 1 committed through epoch 100, 2 nothing, and 3 through 140. Now it is 4. */
  private static final Lineage LINEAGE =
      Lineage.NONE.then(1, 0).then(2, 100).then(3, 100).then(4, 140);

  @Test
  void aReplicaThatMissedRollbacksKeepsOnlyWhatItsOwnGenerationCommitted() {
    assertThat(surviving(LINEAGE, 4, new Stamp(1, 90))).isEqualTo(90);
    assertThat(surviving(LINEAGE, 4, new Stamp(1, 102))).isEqualTo(100);
    assertThat(surviving(LINEAGE, 4, new Stamp(2, 103))).isEqualTo(100);
    assertThat(surviving(LINEAGE, 4, new Stamp(3, 141))).isEqualTo(140);
  }

  @Test
  void aReplicaOfTheCurrentGenerationKeepsAll() {
    assertThat(surviving(LINEAGE, 4, new Stamp(4, 150))).isEqualTo(150);
  }

  @Test
  void aReplicaFromAForgottenGenerationKeepsNothing() {
    Lineage lineage = Lineage.NONE;
    for (int generation = 1; generation <= 1000; generation++) {
      lineage = lineage.then(generation, 10L * generation);
    }
    assertThat(surviving(lineage, 1000, new Stamp(5, 55))).isZero();
    assertThat(surviving(lineage, 1000, new Stamp(990, 9912))).isEqualTo(9910);
  }

  private static long surviving(Lineage lineage, long generation, Stamp head) {
    return new Placement(
            1,
            generation,
            Stamp.ORIGIN,
            lineage,
            List.of(),
            new TreeMap<>(),
            Redundancy.NONE,
            List.of(),
            WorkerGroups.DIRECT)
        .survivingEpoch(head);
  }
}
