package io.tidemark.coordinator.cuts;

import static io.tidemark.coordinator.cuts.Cuts.FUTURE;
import static io.tidemark.coordinator.cuts.Cuts.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.progress.ConnectorState;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CutsTest {
  private static final RelationId A = new RelationId(1);
  private static final RelationId B = new RelationId(2);
  private static final List<RelationId> BOTH = List.of(A, B);

  private final Cuts cuts = new Cuts(Cuts.Image.EMPTY);

  @Test
  void offsetsLieBetweenTheCutThatTheyHaveReachedAndTheOneThatHoldsThem() {
    add(ends(10, 10), ends(1));
    add(ends(20, 10), ends(1));
    add(ends(20, 30), ends(1));

    assertThat(cuts.reached(A, at(20, 9))).isEqualTo(NONE);
    assertThat(cuts.reached(A, at(20, 29))).isEqualTo(2);
    assertThat(cuts.holding(A, at(11, 0))).isEqualTo(2);
    assertThat(cuts.holding(A, at(21, 0))).isEqualTo(FUTURE);
    assertThat(cuts.holding(B, at(1))).isEqualTo(1);
    assertThat(cuts.reached(B, at(1))).isEqualTo(3);
  }

  @Test
  void aPartitionThatIsAddedBeginsAtZero() {
    add(ends(5), ends(1));
    add(ends(5, 3), ends(1));

    assertThat(cuts.reached(A, at(5))).isEqualTo(1);
    assertThat(cuts.holding(A, at(5, 0))).isEqualTo(1);
    assertThat(cuts.holding(A, at(5, 1))).isEqualTo(2);
  }

  @Test
  void aSilentLogIsInNoCutUnlessItTurnsOutNotToHaveGrown() {
    add(ends(1), ends(1));
    add(ends(2), null);
    add(ends(3), ends(1));
    add(ends(4), null);
    add(ends(5), ends(2));
    add(ends(5), ends(2));

    assertThat(cuts.after(BOTH, 1)).isEqualTo(2);
    assertThat(cuts.after(BOTH, 3)).isEqualTo(5);
    assertThat(cuts.endsAt(B, 4)).isNull();
    assertThat(cuts.after(BOTH, 5)).isEqualTo(FUTURE);
  }

  @Test
  void endsThatALogHasLostAreForgotten() {
    add(ends(1), ends(1));
    add(ends(9), ends(1));
    add(ends(4), ends(1));
    assertThat(cuts.after(BOTH, 1)).isEqualTo(3);

    cuts.add(new Cut(4, new TreeMap<>(Map.of(A, new Cut.LogEnd("another", ends(4))))));
    assertThat(cuts.reached(A, at(4))).isEqualTo(NONE);
    assertThat(cuts.holding(A, at(4))).isEqualTo(FUTURE);
  }

  @Test
  void onlyTheCutsThatHaveBeenPassedAreDropped() {
    for (long end = 1; end <= 5; end++) {
      add(ends(10 * end), ends(end));
    }
    cuts.retain(Set.of(A), Map.of(A, at(35)));

    assertThat(cuts.image().sources()).containsOnlyKeys(A);
    assertThat(cuts.firstWith(List.of(A), NONE)).isEqualTo(3);
  }

  @Test
  void aDayOfBacklogFitsAndKeepsEvenlySpacedCutsInCommon() {
    int day = 5 * 86_400;
    for (long end = 1; end <= day; end++) {
      long[] wide = new long[100];
      wide[0] = end;
      add(wide, ends(end));
    }

    assertThat(cuts.image().sources().get(A)).hasSizeLessThan(2500);
    assertThat(cuts.image().sources().get(B)).hasSizeLessThan(4097);
    for (long at = 1; at < day; at = cuts.after(BOTH, at)) {
      assertThat(cuts.after(BOTH, at) - at).isBetween(1L, 256L);
    }
  }

  private void add(long[] ofA, long[] ofB) {
    SortedMap<RelationId, Cut.LogEnd> logs = new TreeMap<>(Map.of(A, new Cut.LogEnd("log", ofA)));
    if (ofB != null) {
      logs.put(B, new Cut.LogEnd("log", ofB));
    }
    cuts.add(new Cut(cuts.lastNumber() + 1, logs));
  }

  private static long[] ends(long... offsets) {
    return offsets;
  }

  private static SourceProgress at(long... offsets) {
    return new SourceProgress(
        "log", new long[offsets.length], offsets, 0, 0, 0, ConnectorState.none());
  }
}
