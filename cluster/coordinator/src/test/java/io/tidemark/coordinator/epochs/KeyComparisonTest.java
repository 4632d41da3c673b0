package io.tidemark.coordinator.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.epochs.Coverage.Move;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan.Predecessor;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class KeyComparisonTest {
  private final Catalog catalog = Catalog.EMPTY.adding(source("first")).adding(source("second"));
  private final Move move = new Move(idOf("first"), idOf("second"));

  @Test
  void rowsAreComparedInOneEpochIfTheNewSourceBeganLater() {
    KeyComparison comparison = comparison(90, Set.of());

    assertThat(comparison.plan(move.to(), 7)).containsExactly(new Predecessor(move.from(), true));
    assertThat(comparison.plan(move.to(), 8)).isEmpty();
    comparison.note(6, List.of());
    assertThat(comparison.lacking()).isEmpty();
    comparison.note(7, List.of());
    assertThat(comparison.lacking()).hasValue(List.of());
  }

  @Test
  void sourcesThatBeganAlikeAreComparedOnlyIfValuesAreUnknown() {
    assertThat(comparison(0, Set.of()).lacking()).hasValue(List.of());
    assertThat(comparison(0, Set.of(move)).plan(move.to(), 7))
        .containsExactly(new Predecessor(move.from(), true));
  }

  private KeyComparison comparison(long newOrigin, Set<Move> flawed) {
    Map<RelationId, SourceProgress> read = Map.of(move.from(), from(0), move.to(), from(newOrigin));
    return new KeyComparison(
        catalog,
        Set.of(move),
        flawed,
        new CommittedEpoch(
            Stamp.ORIGIN, 0, 0, 0, 0, new TreeMap<>(read), new TreeMap<>(), List.of()));
  }

  private static SourceProgress from(long origin) {
    return new SourceProgress("log", new long[] {origin}, new long[] {100}, new int[1], 0, 0, 0, 0);
  }

  private RelationId idOf(String name) {
    return catalog.find(name).orElseThrow().id();
  }

  private static Relation.Source source(String name) {
    return new Relation.Source(
        new RelationId(0),
        name,
        List.of(new Column("id", SqlType.INTEGER)),
        List.of(0),
        Map.of(),
        false);
  }
}
