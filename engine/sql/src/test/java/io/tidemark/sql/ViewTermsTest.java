package io.tidemark.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.Expr;
import io.tidemark.plan.ViewTerms;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.types.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Refuses views that a node could not hold. */
class ViewTermsTest {
  @Test
  void aViewComputesNoMoreDifferentValuesThanTheHeapHolds() {
    Expr column = new Expr.ColumnRef(0, SqlType.BIGINT);
    long mostThatFit = Runtime.getRuntime().maxMemory() / (64 << 10);
    List<Expr> values =
        LongStream.rangeClosed(0, mostThatFit)
            .<Expr>mapToObj(
                n -> new Expr.Call("+", List.of(column, Exprs.bigint(n)), SqlType.BIGINT))
            .toList();
    ViewTerms.check(Collections.nCopies(80_000, values.getFirst()));
    assertThatThrownBy(() -> ViewTerms.check(values)).hasMessageContaining("too complex");
  }
}
