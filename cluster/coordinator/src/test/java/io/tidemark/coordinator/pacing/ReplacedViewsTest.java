package io.tidemark.coordinator.pacing;

import static io.tidemark.coordinator.pacing.ModelWorker.epoch;
import static io.tidemark.coordinator.state.LoggedDdl.replace;
import static io.tidemark.coordinator.state.LoggedDdl.source;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.state.LoggedDdl;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.ThrottledViews;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.state.CatchUp;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A view that can be read stays so while it is being replaced, unless it is too slow by itself. */
class ReplacedViewsTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final LoggedDdl log = new LoggedDdl();
  private final PacedViews paced = new PacedViews();
  private final SourceBacklogs backlogs = new SourceBacklogs();
  private final CostlyViews costly = new CostlyViews(backlogs);

  private long cheapNanos = 100_000_000;
  private boolean backfillRuns = true;

  @BeforeEach
  void define() {
    log.define(source("s"), normal("cheap", "s"), normal("base", "s"), normal("top", "base"));
  }

  @ParameterizedTest
  @CsvSource({"base, base", "top, top", "base, top", "top, base"})
  void neitherItNorWhatItReadsStoresInput(String replaced, String dear) {
    paced.addCostly(log.catalog().get(log.id(dear)), 0);
    assertThat(storing()).containsExactly(log.id(dear));

    log.start(replace(replaced, replaced.equals("top") ? "base" : "s"));
    assertThat(storing()).isEmpty();
  }

  @Test
  void oneThatIsBehindAlreadyGoesOnStoring() {
    log.start(replace("top", "base"));
    assertThat(storing(new WorkLeft.Behind(log.id("base"), 0, 1))).containsExactly(log.id("base"));
  }

  @Test
  void anUnrelatedViewMayStillFallBehind() {
    log.start(replace("cheap", "s"));
    paced.addCostly(log.catalog().get(log.id("base")), 0);
    assertThat(storing()).containsExactly(log.id("base"));
  }

  @Test
  void aBacklogThatHasGrownBesideTheBackfillCountsAgainstNoOrdinaryView() {
    Catalog cancelled = log.catalog();
    log.start(replace("base", "s"));
    backlogs.keepsUp(log.id("s"));
    for (int second = 0; second < 12; second++) {
      assertThat(verdict(second < 8 ? log.catalog() : cancelled, second))
          .as("second %d", second)
          .isEmpty();
    }

    var _ = verdict(cancelled, 13);
    assertThat(verdict(cancelled, 14)).containsExactly(log.id("base"));
  }

  @Test
  void aCostlyOneFallsBehindIfTheBacklogGrowsWhileTheBackfillGivesWay() {
    Relation base = log.catalog().get(log.id("base"));
    cheapNanos = 1_000_000;
    paced.addCostly(base, 0);
    assertThat(storing()).containsExactly(base.id());
    log.start(replace("base", "s"));
    backlogs.keepsUp(log.id("s"));
    for (int second = 0; second < 3; second++) {
      assertThat(storing()).isEmpty();
      assertThat(verdict(log.catalog(), second)).isEmpty();
    }

    backfillRuns = false;
    assertThat(verdict(log.catalog(), 3)).isEmpty();
    assertThat(verdict(log.catalog(), 4)).isEmpty();
    assertThat(verdict(log.catalog(), 5)).containsExactly(base.id());
    paced.addCostly(base, 0);
    assertThat(storing()).containsExactly(base.id());
  }

  @Test
  void storedInputThatStaysTheSameLosesNoGround() {
    RelationId view = log.id("base");
    paced.addCostly(log.catalog().get(view), 0);
    long[] bytes = {100, 100, 101, 90};

    assertThat(
            IntStream.range(0, bytes.length)
                .mapToObj(lap ->
                    paced.losesGround(
                        view,
                        epoch(new WorkLeft.Behind(view, 0, bytes[lap])),
                        lap * 5L * SECOND_NANOS)))
        .containsExactly(false, false, true, false);
  }

  private Set<RelationId> verdict(Catalog catalog, int second) {
    backlogs.trails(log.id("s"), 1000L * (second + 1), second * SECOND_NANOS);
    Map<RelationId, ViewCost> costs = new HashMap<>();
    costs.put(log.id("base"), new ViewCost(400_000_000, 1000));
    costs.put(log.id("cheap"), new ViewCost(cheapNanos, 1000));
    if (backfillRuns) {
      catalog.builds().forEach(build -> costs.put(build.id(), new ViewCost(400_000_000, 1000)));
    }
    return costly.judge(catalog, costs, paced.views(), false);
  }

  private List<RelationId> storing(RelationStatus... errors) {
    return paced
        .plan(
            Stamp.ORIGIN,
            log.catalog(),
            epoch(errors),
            ThrottledViews.NONE,
            new ModelWorker().allocate(),
            0)
        .stream()
        .filter(CatchUp::stores)
        .map(CatchUp::view)
        .toList();
  }

  private LoggedDdl.Text normal(String name, String input) {
    return _ ->
        new Statement.Create(
            new Relation.View(
                new RelationId(0),
                RelationHeader.inPublic(name),
                List.of(),
                "",
                new Rel.Scan(log.id(input), List.of()),
                Map.of(ViewOptions.PRIORITY, "normal"),
                false),
            false,
            false);
  }
}
