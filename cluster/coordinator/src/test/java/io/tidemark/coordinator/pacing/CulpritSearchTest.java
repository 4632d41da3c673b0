package io.tidemark.coordinator.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.catalog.ThrottledViews;
import io.tidemark.plan.state.FailureCause;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Plays epochs that fail, with or without naming a culprit, until some relations are removed. */
class CulpritSearchTest {
  private static final int VIEWS = 40;

  private final Catalog catalog =
      new Catalog(
          1,
          1000 + VIEWS,
          IntStream.range(0, VIEWS)
              .<Relation>mapToObj(i ->
                  new Relation.View(
                      new RelationId(1000 + i),
                      RelationHeader.inPublic("v" + i),
                      List.of(),
                      "",
                      new Rel.Values(List.of(), List.of()),
                      Map.of(),
                      false))
              .toList());

  /** Returns the plan of the last epoch that committed in a minute. */
  private ThrottledViews play(RelationId named, Predicate<ThrottledViews> commits) {
    ViewFailures failures = new ViewFailures();
    ThrottledViews last = null;
    int inARow = 0;
    for (long epoch = 0; epoch < 600; epoch++) {
      long nanos = Duration.ofMillis(100 * epoch).toNanos();
      ThrottledViews plan = failures.caution(catalog, List.of(), _ -> null, List.of(), nanos);
      if (commits.test(plan)) {
        failures.committed(catalog, nanos);
        last = plan;
        inARow = 0;
      } else {
        assertThat(++inARow).as("generations without a commit").isLessThan(10);
        var report = new ToCoordinator.ViewFailed(epoch, named, "a bug", 0, FailureCause.OTHER);
        assertThat(failures.judge(report, catalog, nanos)).isEmpty();
      }
    }
    return last;
  }

  @Test
  void anyRelationIsFoundAndTheInnocentGoOn() {
    catalog
        .relations()
        .filter(Relation.View.class::isInstance)
        .map(Relation::id)
        .forEach(culprit ->
            assertThat(play(null, plan -> plan.halted().contains(culprit)).halted())
                .containsExactly(culprit));
  }

  @Test
  void aFailureOfASystemRelationIsNotIgnored() {
    RelationId rejected = SystemRelations.REJECTED_EVENTS.id();
    assertThat(play(rejected, plan -> plan.halted().contains(rejected)).halted())
        .containsExactly(rejected);
  }

  @Test
  void twoCulpritsAreBothHalted() {
    List<RelationId> culprits = List.of(new RelationId(1003), new RelationId(1030));
    assertThat(play(null, plan -> plan.halted().containsAll(culprits)).halted())
        .containsAll(culprits);
  }

  @Test
  void aViewThatFailsEvenWhileHaltedIsLeftOutOfTheDataflow() {
    RelationId culprit = new RelationId(1007);
    ThrottledViews plan = play(culprit, each -> each.uncompiled().contains(culprit));
    assertThat(plan.halted()).containsExactly(culprit);
    assertThat(plan.runnable(catalog).runsOperatorsOf(culprit)).isFalse();
  }
}
