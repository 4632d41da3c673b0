package io.tidemark.coordinator.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CostlyViewsTest {
  private static final RelationId SOURCE = new RelationId(1000);
  private static final RelationId FIRST = new RelationId(1001);
  private static final RelationId SECOND = new RelationId(1002);
  private static final long SECOND_NANOS = 1_000_000_000;

  private final SourceBacklogs backlogs = new SourceBacklogs();
  private final CostlyViews costly = new CostlyViews(backlogs);
  private final List<Relation> relations =
      new ArrayList<>(
          List.of(
              new Relation.Source(
                  SOURCE, RelationHeader.inPublic("s"), List.of(), List.of(), Map.of(), false)));
  private final Map<RelationId, ViewCost> costs = new HashMap<>();

  @Test
  void viewsThatCostFarMoreAreLeftBehindOnceTheirSourceIsLate() {
    views("normal", 500, 300, 5);
    backlogs.keepsUp(SOURCE);
    assertThat(verdict()).isEmpty();

    backlogs.trails(SOURCE, 1000, 0);
    assertThat(verdict()).containsExactly(FIRST, SECOND);
  }

  @Test
  void aCostlyViewOverATableIsLeftBehindOnceAnotherHasToWait() {
    relations.set(
        0,
        new Relation.Table(SOURCE, RelationHeader.inPublic("t"), List.of(), List.of(), List.of()));
    views("critical", 5);
    views("normal", 500);
    backlogs.observeTables(catalog(), List.of(), Set.of());
    assertThat(verdict()).isEmpty();

    backlogs.observeTables(catalog(), List.of(new WorkLeft.Bursting(FIRST, 0, 1)), Set.of());
    assertThat(verdict()).containsExactly(SECOND);
  }

  @Test
  void oneEpochIsEnoughIfAViewTakesSecondsOfIt() {
    views("normal", 2000, 5);
    backlogs.keepsUp(SOURCE);

    assertThat(costly.judge(catalog(), costs, Set.of(), true)).containsExactly(FIRST);
  }

  @Test
  void aBacklogFromAnOutageIsSharedUnlessItLasts() {
    views("normal", 900, 5);
    backlogs.trails(SOURCE, 1000, 0);
    backlogs.trails(SOURCE, 800, SECOND_NANOS);
    assertThat(verdict()).isEmpty();

    backlogs.trails(SOURCE, 790, 4 * SECOND_NANOS);
    assertThat(verdict()).containsExactly(FIRST);
  }

  @Test
  void aViewThatCostsSomewhatMoreIsLeftBehindOnlyIfTheBacklogGrows() {
    views("normal", 400, 100);
    backlogs.keepsUp(SOURCE);
    backlogs.trails(SOURCE, 1000, 0);
    assertThat(verdict()).isEmpty();

    backlogs.trails(SOURCE, 2000, 5 * SECOND_NANOS);
    assertThat(verdict()).containsExactly(FIRST);
  }

  @ParameterizedTest
  @CsvSource({"normal, 900, 500", "critical, 900, 5", "background, 900, 900"})
  void viewsThatAreAlikeOrCriticalStayTogether(String priority, long first, long second) {
    views(priority, first, second);
    growBacklog();
    assertThat(verdict()).isEmpty();
  }

  @Test
  void theCostliestOfManyOrdinaryViewsStays() {
    views("normal", 400, 100, 100, 100);
    backlogs.keepsUp(SOURCE);
    growBacklog();
    assertThat(verdict()).isEmpty();
  }

  @Test
  void aViewWhoseRowsAreCheapIsNotBlamedForAMomentsDelay() {
    views("normal", 900, 5);
    costs.put(FIRST, new ViewCost(900_000_000, 60_000));
    backlogs.keepsUp(SOURCE);
    backlogs.trails(SOURCE, 1000, 0);
    assertThat(verdict()).isEmpty();
  }

  @Test
  void viewsThatManyWorkersFoundTooCheapToReportAreNotTakenToBeFree() {
    views("normal", 500, 0);
    costly.countWorkers(200);
    backlogs.keepsUp(SOURCE);
    backlogs.trails(SOURCE, 1000, 0);

    assertThat(verdict()).isEmpty();
  }

  @Test
  void aViewThatHoldsNoOtherBackStays() {
    views("normal", 900);
    growBacklog();
    assertThat(verdict()).isEmpty();
  }

  @Test
  void aBackgroundViewGoesFirst() {
    views("normal", 900);
    views("background", 500);
    views("normal", 5);
    growBacklog();
    assertThat(verdict()).containsExactly(SECOND);
  }

  private Catalog catalog() {
    return new Catalog(1, SOURCE.value() + relations.size(), relations);
  }

  private void growBacklog() {
    backlogs.trails(SOURCE, 1000, 0);
    backlogs.trails(SOURCE, 2000, 5 * SECOND_NANOS);
  }

  private void views(String priority, long... millis) {
    for (long cost : millis) {
      RelationId id = new RelationId(SOURCE.value() + relations.size());
      relations.add(
          new Relation.View(
              id,
              RelationHeader.inPublic("v" + id),
              List.of(),
              "",
              new Rel.Scan(SOURCE, List.of()),
              Map.of(ViewOptions.PRIORITY, priority),
              false));
      costs.put(id, new ViewCost(cost * 1_000_000, 1000));
    }
  }

  /** Returns that after two equal epochs. One is not enough. */
  private Set<RelationId> verdict() {
    Catalog catalog = catalog();
    assertThat(costly.judge(catalog, costs, Set.of(), false)).isEmpty();
    return costly.judge(catalog, costs, Set.of(), false);
  }
}
