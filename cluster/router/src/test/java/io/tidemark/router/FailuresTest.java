package io.tidemark.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.router.rows.HistoryRows;
import io.tidemark.types.RelationId;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailuresTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, Relation.View.LAYOUT_VERSION})
  void onlyAViewThatHasAlwaysCountedItsFailingRowsClaimsToHaveNone(int layout) {
    Rel plan = new Rel.Values(List.of(), List.of());
    Relation view =
        new Relation.View(
                new RelationId(1000),
                RelationHeader.inPublic("v"),
                List.of(),
                "",
                plan,
                Map.of(),
                false)
            .inheriting(plan, layout, null);
    Vector failingRows =
        HistoryRows.failures(
                CommittedEpoch.ORIGIN, new Catalog(1, 1001, List.of(view)), Map.of(view.id(), 0L))
            .column(2);
    assertThat(failingRows.isNull(0)).isEqualTo(layout == 0);
  }
}
