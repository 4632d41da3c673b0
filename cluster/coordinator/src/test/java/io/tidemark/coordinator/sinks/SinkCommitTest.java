package io.tidemark.coordinator.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.plan.catalog.SinkProgress.Span;
import io.tidemark.plan.catalog.ViewPurpose;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SinkCommitTest {
  private static final RelationId ID = new RelationId(2);
  private static final Relation.View SINK =
      new Relation.View(
              ID,
              RelationHeader.inPublic("out"),
              List.of(),
              "",
              new Rel.Scan(new RelationId(1), List.of()),
              Map.of(),
              false)
          .withPurpose(ViewPurpose.Sending.NEW);

  private SinkProgress progress =
      new SinkProgress(
          ID,
          ID,
          new SinkProgress.Identity("out", 1, new TreeMap<>()),
          0,
          0,
          List.of(),
          new TreeMap<>(),
          null,
          List.of());

  @ParameterizedTest
  @ValueSource(longs = {21, 5000})
  void aSpanStaysUntilABarrierHasCarriedItsEndAlsoAcrossARecovery(long next) {
    commit(19, /* isWhole= */ false, /* readsEpochBefore= */ false);
    commit(20, /* isWhole= */ false, /* readsEpochBefore= */ false);
    // Only this commit tells that the span has ended, since epoch 20 is a prior version.
    commit(next, /* isWhole= */ false, /* readsEpochBefore= */ true);
    Span first = new Span(19, 20, false, List.of());
    Span second = new Span(next, next + 1, false, List.of());

    for (long epoch = next + 1; epoch <= next + 3; epoch++) {
      assertThat(spansAfterWhole(epoch)).containsExactly(first, second);
    }
    assertThat(spansAfterWhole(next + 4)).containsExactly(second);
    assertThat(spansAfterWhole(next + 5)).containsExactly(second);
    assertThat(spansAfterWhole(next + 6)).isEmpty();
  }

  private List<Span> spansAfterWhole(long epoch) {
    commit(epoch, /* isWhole= */ true, /* readsEpochBefore= */ false);
    return progress.spans();
  }

  private void commit(long epoch, boolean isWhole, boolean readsEpochBefore) {
    progress =
        new SinkCommit(epoch, SINK, progress, isWhole, readsEpochBefore, false, false)
            .progress(0, null, 1, List.of());
  }
}
