package io.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimingsTest {
  @Test
  void epochsLengthenWithTheMembersUntilTheyAreAsLongAsWithGroups() {
    assertThat(
            IntStream.of(1, 8, 16, 95).mapToLong(n -> Timings.DIRECT.among(n).epoch().toMillis()))
        .containsExactly(80L, 80L, 160L, 200L);
    assertThat(Timings.grouped(32).among(1000)).isEqualTo(Timings.grouped(32));
  }
}
