package io.tidemark.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeRowsTest {
  @Test
  void aValueThatWouldFitWithoutItsLastSpacesIsRefused() {
    SqlType type = UpstreamTypes.of(1043, "varchar", 4 + 4);
    ChangeRows rows =
        new ChangeRows(
            new Relation.SourceTable(
                new RelationId(1001),
                RelationHeader.inPublic("t"),
                List.of(new Column("sku", type)),
                List.of(0),
                new RelationId(1000),
                "public",
                "t",
                false));
    byte[] text = "ÄB1  ".getBytes(UTF_8);
    rows.addValue(0, text, 0, text.length - 1);
    rows.endRow(null);
    assertThatThrownBy(() -> rows.addValue(0, text, 0, text.length))
        .hasMessageContaining("does not fit");
  }
}
