package io.tidemark.router;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.types.RelationId;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BurstAgesTest {
  private static final RelationId FIRST = new RelationId(1000);
  private static final RelationId SECOND = new RelationId(1001);

  private BurstAges ages = BurstAges.NONE;

  @Test
  void eachViewsBurstIsLongAfterTwoSecondsWithoutABreak() {
    hear(5, FIRST);
    hear(6, FIRST, SECOND);
    assertThat(ages.isLong(FIRST)).isFalse();
    hear(7, FIRST, SECOND);
    assertThat(ages.isLong(FIRST)).isTrue();
    assertThat(ages.isLong(SECOND)).isFalse();

    hear(8, SECOND);
    hear(9, FIRST, SECOND);
    assertThat(ages.isLong(FIRST)).isFalse();
    assertThat(ages.isLong(SECOND)).isTrue();
  }

  private void hear(int second, RelationId... bursting) {
    ages =
        ages.then(
            Stream.of(bursting)
                .<RelationStatus>map(view -> new WorkLeft.Bursting(view, 0, 1))
                .toList(),
            SECONDS.toNanos(second));
  }
}
