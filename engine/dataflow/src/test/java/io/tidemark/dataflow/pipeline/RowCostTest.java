package io.tidemark.dataflow.pipeline;

import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowCostTest {
  private static final Expr NUMBER = new Expr.ColumnRef(0, INTEGER);
  private static final Expr NOTE = new Expr.ColumnRef(1, TEXT);
  private static final Expr TITLE = new Expr.ColumnRef(2, TEXT);
  private static final Expr STAR = new Expr.Literal("*", TEXT);
  private static final Expr BAR = call("repeat", TEXT, STAR, NUMBER);

  @Test
  void differentColumnsAreOneCopyOfTheirRow() {
    assertThat(RowCost.of(selecting(NUMBER, NOTE, TITLE)).copies()).isOne();
    assertThat(RowCost.of(selecting(NOTE, call("||", TEXT, NOTE, NOTE))).copies()).isEqualTo(3);
  }

  @Test
  void aConstantLengthIsCheap() {
    Pipeline padded = selecting(call("lpad", TEXT, NOTE, new Expr.Literal("5", INTEGER), STAR));
    assertThat(RowCost.of(padded).fixedBytes()).isLessThan(512);
    assertThat(RowCost.inflates(padded)).isFalse();
  }

  @Test
  void aLengthFromTheRowCostsTheLimitOfARowEvenIfTheStringIsNotKept() {
    for (Expr output : List.of(BAR, call("length", INTEGER, BAR))) {
      assertThat(RowCost.of(selecting(output)).fixedBytes()).isGreaterThanOrEqualTo(8192);
      assertThat(RowCost.inflates(selecting(output))).isTrue();
    }
  }

  private static Pipeline selecting(Expr... outputs) {
    return Pipeline.identity(List.of(INTEGER, TEXT, TEXT)).project(List.of(outputs));
  }

  private static Expr call(String function, SqlType type, Expr... arguments) {
    return new Expr.Call(function, List.of(arguments), type);
  }
}
