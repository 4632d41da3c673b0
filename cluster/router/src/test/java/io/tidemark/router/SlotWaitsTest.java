package io.tidemark.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.state.RelationStatus.HalfApplied;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The source has read its second snapshot's log up to position 100, which is offset 600. */
class SlotWaitsTest {
  private static final RelationId SHOP = new RelationId(1000);
  private static final Relation.Source SOURCE =
      new Relation.Source(
          SHOP,
          RelationHeader.inPublic("shop"),
          List.of(),
          List.of(),
          Map.of("connector", "postgres", "snapshot_number", "2"),
          false);
  private static final SlotState STATE =
      SlotState.FIRST.with().snapshot(2).lsn(100).shift(500).build();
  private static final CommittedEpoch WHOLE =
      CommittedEpoch.ORIGIN.withSources(
          new TreeMap<>(
              Map.of(SHOP, new SourceProgress("", new long[1], new long[] {600}, 0, 0, 0, STATE))));

  private static CommittedEpoch showing(int snapshot, long offset) {
    return WHOLE.withErrors(
        List.of(new HalfApplied(new RelationId(1001), SHOP, offset, snapshot, 0, null, true)));
  }

  @Test
  void theRowsThatQueriesGetDecide() {
    assertThat(SlotWaits.isVisible(SOURCE, 100, WHOLE)).isTrue();
    assertThat(WHOLE.shownOffsets(SHOP)).containsExactly(600);

    assertThat(SlotWaits.isVisible(SOURCE, 90, showing(2, 590))).isTrue();
    assertThat(SlotWaits.isVisible(SOURCE, 91, showing(2, 590))).isFalse();
    assertThat(showing(2, 590).shownOffsets(SHOP)).containsExactly(590);
  }

  @Test
  void aRelationIsNotWholeWhileItsSourceStandsInsideATransaction() {
    RelationId view = new RelationId(1001);
    assertThat(WHOLE.isWhole(view)).isTrue();
    assertThat(
            WHOLE
                .withErrors(List.of(new HalfApplied(view, SHOP, 590, 2, 0, null, false)))
                .isWhole(view))
        .isFalse();
  }

  @Test
  void theRowsOfAnEarlierSnapshotHaveNoPositionOfTheNewOne() {
    assertThat(SlotWaits.isVisible(SOURCE, 1, showing(1, 590))).isFalse();
  }
}
