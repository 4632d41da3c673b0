package io.tidemark.gateway.subscribe;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.plan.Catalog;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FollowedTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aQueryThatTakesMinutesToPlanDoesNotHoldTheFeedsThread() {
    String sql =
        IntStream.range(125_000, 130_000)
            .mapToObj("power(9::numeric, %d)"::formatted)
            .collect(joining(", ", "SELECT 1 IN (", ")"));

    SqlException refusal =
        catchThrowableOfType(
            SqlException.class, () -> Followed.Planned.of(sql, List.of(), Zone.UTC, Catalog.EMPTY));
    assertThat(refusal.state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }
}
