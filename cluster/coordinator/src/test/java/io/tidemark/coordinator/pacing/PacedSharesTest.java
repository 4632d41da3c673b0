package io.tidemark.coordinator.pacing;

import static io.tidemark.coordinator.pacing.ModelWorker.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.ThrottledViews;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.state.CatchUp;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochResult;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Paces views on a model of a worker, and checks how many milliseconds of an epoch each gets. */
class PacedSharesTest {
  private static final RelationId SOURCE = new RelationId(1000);
  private static final int LANES = 8;
  private static final int EVENTS = 10_000;
  private static final int ENDLESS = Integer.MAX_VALUE;
  private final ModelWorker worker = new ModelWorker();
  private final Steering steering = worker.steering;
  private final List<Relation> relations =
      new ArrayList<>(
          List.of(
              new Relation.Source(
                  SOURCE, RelationHeader.inPublic("s"), List.of(), List.of(), Map.of(), false)));
  private final Map<RelationId, Demand> demands = new HashMap<>();
  private long waitMillis;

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
    worker.trail(2000);

    assertThat(millisBeside(100)[0]).isBetween(1.0, 5.0);
  }

  @Test
  void aWindowInABurstRestsWhileSourcesCatchUpButNotForGood() {
    RelationId id = new RelationId(SOURCE.value() + relations.size());
    Rel window =
        new Rel.Window(new Rel.Scan(SOURCE, List.of()), List.of(), List.of(), 0, List.of());
    relations.add(
        new Relation.View(
            id, RelationHeader.inPublic("w"), List.of(), "", window, Map.of(), false));
    steering.paced().addCostly(relations.getLast(), 0);
    pace("normal", 5, ENDLESS);
    CommittedEpoch bursting = ModelWorker.epoch(new WorkLeft.Bursting(id, 0, 1));
    assertThat(rowsAfter(bursting)).isPositive();

    worker.trail(2000);
    assertThat(rowsAfter(bursting)).isZero();
    assertThat(rowsAfter(ModelWorker.epoch())).as("one that can be read").isPositive();

    worker.nowNanos += Duration.ofSeconds(11).toNanos();
    worker.trail(2000);
    assertThat(rowsAfter(bursting)).isPositive();
  }

  @Test
  void besideSlowWorkAViewGetsAQuarterOfTheEpoch() {
    pace("normal", 5, ENDLESS);
    assertThat(millisBeside(330)).containsExactly(new double[] {110}, within(2.0));
    assertThat(worker.allocate().laneEvents()).as("what events may take").isGreaterThan(EVENTS);
  }

  @Test
  void timeInWhichLanesWaitIsNotTakenFromAView() {
    pace("normal", 5, ENDLESS);
    waitMillis = 300;
    assertThat(millisBeside(30)).containsExactly(new double[] {270}, within(2.0));
  }

  @Test
  void epochsStayOpenLongerOnlyWhileAViewIsPaced() {
    steering.committed(Duration.ofSeconds(1).toNanos(), 0, Timings.DIRECT, 0);
    assertThat(worker.allocate().length()).isEqualTo(Timings.DIRECT.longestEpoch());
    pace("normal", 5, ENDLESS);
    assertThat(worker.allocate().length()).hasMillis(400);
  }

  private int rowsAfter(CommittedEpoch latest) {
    worker.latest = latest;
    return turns().getFirst().rows();
  }

  private List<CatchUp> turns() {
    worker.catalog = new Catalog(1, SOURCE.value() + relations.size(), relations);
    return steering
        .paced()
        .plan(
            Stamp.ORIGIN, worker.catalog, worker.latest, ThrottledViews.NONE, worker.allocate(), 0);
  }

  @BeforeEach
  void addANeighbour() {
    relations.add(
        new Relation.View(
            new RelationId(SOURCE.value() + 1),
            RelationHeader.inPublic("cheap"),
            List.of(),
            "",
            new Rel.Scan(SOURCE, List.of()),
            Map.of(),
            false));
  }

  private void pace(String priority, long microsPerRow, int rows) {
    RelationId id = new RelationId(SOURCE.value() + relations.size());
    Rel scan = new Rel.Scan(SOURCE, List.of());
    Map<String, String> options = Map.of(ViewOptions.PRIORITY, priority);
    relations.add(
        new Relation.View(
            id, RelationHeader.inPublic("v" + id), List.of(), "", scan, options, false));
    demands.put(id, new Demand(microsPerRow, rows));
    steering.paced().addCostly(relations.getLast(), 0);
  }

  /** Runs some epochs whose other work takes so long, and returns the views' times in the last. */
  private double[] millisBeside(long otherMillis) {
    SortedMap<RelationId, ViewCost> costs = new TreeMap<>();
    for (int epoch = 0; epoch < 40; epoch++) {
      List<CatchUp> turns = turns();
      List<RelationStatus> behind = new ArrayList<>();
      for (CatchUp turn : turns) {
        Demand demand = demands.get(turn.view());
        long rows = Math.min(turn.rows(), demand.rows);
        long nanos = rows * demand.microsPerRow * 1000;
        costs.put(turn.view(), new ViewCost(nanos, rows, nanos / LANES));
        if (rows < demand.rows) {
          behind.add(new WorkLeft.Behind(turn.view(), 0, 1));
        }
      }
      EpochResult result =
          worker.seal(
              ModelWorker.PLAIN.withCaution(ThrottledViews.NONE.pacing(turns)),
              new ReadingEffort(LANES, (long) LANES * EVENTS, 0, 0),
              costs,
              otherMillis * MILLI + costs.values().stream().mapToLong(ViewCost::serialNanos).sum(),
              waitMillis * MILLI);
      worker.latest = ModelWorker.epoch().withErrors(behind);
      steering.paced().observe(worker.catalog, List.of(result), worker.latest);
    }
    return costs.values().stream().mapToDouble(cost -> cost.nanos() / 1e6 / LANES).toArray();
  }
}
