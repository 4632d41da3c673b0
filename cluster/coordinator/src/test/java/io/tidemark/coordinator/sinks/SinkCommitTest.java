package io.tidemark.coordinator.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.SinkProgress.Span;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SinkCommitTest {
  @ParameterizedTest
  @ValueSource(longs = {21, 5000})
  void aSpanStaysUntilABarrierHasCarriedItsEndAlsoAcrossARecovery(long next) {
    List<Span> spans =
        List.of(new Span(10, 20, false, List.of()), new Span(next, next, true, List.of()));

    assertThat(SinkCommit.firstIsKnownIn(spans, next + 3)).isFalse();
    assertThat(SinkCommit.firstIsKnownIn(spans, next + 4)).isTrue();
  }
}
