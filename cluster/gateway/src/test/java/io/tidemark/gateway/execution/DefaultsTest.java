package io.tidemark.gateway.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class DefaultsTest {
  @Test
  void onlyAColumnThatIsNotGivenNeedsTheTime() {
    Statement create =
        ParsedStatement.parseAll("CREATE TABLE t (id int, created timestamptz DEFAULT now())")
            .getFirst()
            .bind(Catalog.EMPTY, List.of())
            .statement();
    Relation table = ((Statement.Create) create).relation();
    LongSupplier refused =
        () -> {
          throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the time is ahead");
        };

    assertThat(Defaults.of(table, List.of(0, 1), refused, Zone.UTC)).hasSize(2);
    assertThatThrownBy(() -> Defaults.of(table, List.of(0), refused, Zone.UTC))
        .hasMessage("the time is ahead");
  }
}
