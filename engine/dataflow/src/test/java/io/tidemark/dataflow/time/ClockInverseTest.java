package io.tidemark.dataflow.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import org.junit.jupiter.api.Test;

class ClockInverseTest {
  @Test
  void aClockThatRoundsToSecondsReachesEachHalfASecondEarly() {
    Expr time = new Expr.ColumnRef(0, SqlType.TIMESTAMPTZ);
    ClockInverse clock =
        new ClockInverse(new Expr.Cast(time, SqlType.TIMESTAMPTZ.withPrecision(0)));

    assertThat(clock.reaching(1_800_000_000_000_000L)).isEqualTo(1_799_999_999_500_000L);
    assertThat(clock.reaching(1_800_000_000_000_001L)).isEqualTo(1_800_000_000_500_000L);
  }
}
