package io.tidemark.coordinator.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.ThrottledViews;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.state.CatchUp;
import io.tidemark.plan.state.ReviewNeed;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.EpochTimes;
import io.tidemark.protocol.ReadingEffort;
import io.tidemark.protocol.Timings;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Paces views on a model of a worker, and checks how many milliseconds of an epoch each gets. */
class PacedSharesTest {
  private static final RelationId SOURCE = new RelationId(1000);
  private static final int LANES = 8;
  private static final int ENDLESS = Integer.MAX_VALUE;
  private static final CommittedEpoch EPOCH =
      new CommittedEpoch(Stamp.ORIGIN, 0, 0, 0, 1, new TreeMap<>(), new TreeMap<>(), List.of());

  private final EpochSizer sizer = new EpochSizer();
  private final List<Relation> relations =
      new ArrayList<>(
          List.of(
              new Relation.Source(
                  SOURCE, RelationHeader.inPublic("s"), List.of(), List.of(), Map.of(), false)));
  private final Map<RelationId, Demand> demands = new HashMap<>();

  private record Demand(long microsPerRow, int rows) {}

  @Test
  void aViewGetsAllLanesForTheTimeThatTheOthersLeave() {
    pace("normal", 5, ENDLESS);
    millisBeside(1000);

    assertThat(millisBeside(180)).containsExactly(new double[] {120}, within(2.0));
  }

  @Test
  void viewsGetEqualTimeWhateverTheirRowsCost() {
    pace("normal", 5, ENDLESS);
    pace("normal", 2000, ENDLESS);
    pace("background", 50, ENDLESS);

    assertThat(millisBeside(100)).containsExactly(new double[] {80, 80, 40}, within(2.0));
  }

  @Test
  void aViewThatNeedsLessLeavesTheRest() {
    pace("normal", 10, 32_000);
    pace("normal", 2000, ENDLESS);
    millisBeside(1000);

    assertThat(millisBeside(100)).containsExactly(new double[] {40, 160}, within(2.0));
  }

  @Test
  void aViewGivesWayToSourcesThatCatchUpButGoesOn() {
    pace("normal", 5, ENDLESS);
    sizer.trailing(2000, Timings.DIRECT, 0);

    assertThat(millisBeside(100)[0]).isBetween(1.0, 5.0);
  }

  @Test
  void aWindowInABurstRestsWhileSourcesCatchUpButNotForGood() {
    RelationId id = new RelationId(SOURCE.value() + 1);
    Rel window =
        new Rel.Window(new Rel.Scan(SOURCE, List.of()), List.of(), List.of(), 0, List.of());
    relations.add(
        new Relation.View(
            id, RelationHeader.inPublic("w"), List.of(), "", window, Map.of(), false));
    sizer.paced().addCostly(relations.getLast(), 0);
    pace("normal", 5, ENDLESS);
    CommittedEpoch bursting = EPOCH.withErrors(List.of(new WorkLeft.Bursting(id, 0, 1)));
    assertThat(rowsAfter(bursting)).isPositive();

    sizer.trailing(2000, Timings.DIRECT, 0);
    assertThat(rowsAfter(bursting)).isZero();
    assertThat(rowsAfter(EPOCH)).as("one that can be read").isPositive();

    sizer.trailing(2000, Timings.DIRECT, Duration.ofSeconds(11).toNanos());
    assertThat(rowsAfter(bursting)).isPositive();
  }

  @Test
  void besideSlowWorkAViewGetsAQuarterOfTheEpochOnlyOnIdleLanes() {
    pace("normal", 5, ENDLESS);
    sizer.bystanders(false, 0.2, 0);
    sizer.trailing(0, Timings.DIRECT, 0);
    assertThat(millisBeside(330)).containsExactly(new double[] {110}, within(2.0));

    sizer.bystanders(false, 1, 0);
    sizer.trailing(0, Timings.DIRECT, 0);
    assertThat(millisBeside(330)[0]).isLessThan(15);
  }

  @Test
  void epochsStayOpenLongerOnlyWhileAViewIsPaced() {
    assertThat(sizer.longestNanos(Timings.DIRECT))
        .isEqualTo(Timings.DIRECT.longestEpoch().toNanos());
    pace("normal", 5, ENDLESS);
    assertThat(sizer.longestNanos(Timings.DIRECT))
        .isGreaterThan(sizer.pacedAimNanos(0, Duration.ZERO));
  }

  private int rowsAfter(CommittedEpoch latest) {
    Catalog catalog = new Catalog(1, SOURCE.value() + relations.size(), relations);
    return sizer
        .paced()
        .plan(Stamp.ORIGIN, catalog, latest, ThrottledViews.NONE, 0)
        .getFirst()
        .rows();
  }

  private void pace(String priority, long microsPerRow, int rows) {
    RelationId id = new RelationId(SOURCE.value() + relations.size());
    Rel scan = new Rel.Scan(SOURCE, List.of());
    Map<String, String> options = Map.of(ViewOptions.PRIORITY, priority);
    relations.add(
        new Relation.View(
            id, RelationHeader.inPublic("v" + id), List.of(), "", scan, options, false));
    demands.put(id, new Demand(microsPerRow, rows));
    sizer.paced().addCostly(relations.getLast(), 0);
  }

  /** Runs some epochs whose other work takes so long, and returns the views' times in the last. */
  private double[] millisBeside(long otherMillis) {
    Catalog catalog = new Catalog(1, SOURCE.value() + relations.size(), relations);
    SortedMap<RelationId, ViewCost> costs = new TreeMap<>();
    for (int epoch = 0; epoch < 40; epoch++) {
      for (CatchUp turn :
          sizer.paced().plan(Stamp.ORIGIN, catalog, EPOCH, ThrottledViews.NONE, 0)) {
        Demand demand = demands.get(turn.view());
        long rows = Math.min(turn.rows(), demand.rows);
        long nanos = rows * demand.microsPerRow * 1000;
        costs.put(turn.view(), new ViewCost(nanos, rows, nanos / LANES));
      }
      long tookNanos =
          otherMillis * 1_000_000
              + costs.values().stream().mapToLong(ViewCost::nanos).sum() / LANES;
      EpochResult result =
          new EpochResult(
              epoch,
              List.of(),
              List.of(),
              0,
              false,
              ReadingEffort.NONE,
              0,
              new TreeMap<>(),
              List.of(),
              costs,
              ReviewNeed.NONE,
              EpochTimes.NONE);
      sizer
          .paced()
          .observe(
              catalog,
              List.of(result),
              EPOCH,
              tookNanos,
              sizer.pacedAimNanos(tookNanos, Duration.ZERO));
    }
    return costs.values().stream().mapToDouble(cost -> cost.nanos() / 1e6 / LANES).toArray();
  }
}
