package io.tidemark.gateway.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.gateway.admission.Admission;
import io.tidemark.gateway.admission.Planners;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CrowdedPlannersTest {
  @Test
  void whatBeginsOrEndsABlockWaitsForNoPlanner() {
    PlanCache cache = new PlanCache(_ -> {}, 64 << 20);
    for (String text :
        List.of(
            "BEGIN", "begin isolation level repeatable read, read only;", "COMMIT", " ROLLBACK")) {
      assertThat(parse(cache, text)).isCompleted();
      assertThat(parse(cache, text).join().getFirst().localPlan()).isCompleted();
    }
    assertThat(parse(cache, "BEGIN; SELECT a FROM t")).isNotDone();
  }

  @Test
  void workThatIsLateInALongQueueIsRefusedAndCanBeTriedAgain() throws InterruptedException {
    try (Planners planners = new Planners(1, Thread::new)) {
      PlanCache cache = new PlanCache(planners, 64 << 20);
      Template known = parse(cache, "SELECT 1").join().getFirst();
      CompletableFuture<Boolean> backlog = new CompletableFuture<>();
      planners.execute(backlog::join);
      CompletableFuture<?> parsed = parse(cache, "SELECT 2");
      CompletableFuture<?> planned = known.planFor(Catalog.EMPTY, Outlook.of(Zone.UTC));
      CompletableFuture<?> last = parsed;
      for (int i = 0; i < 100; i++) {
        last = parse(cache, "SELECT 3 AS c" + i);
      }
      Thread.sleep(5100);
      backlog.complete(true);

      assertThatThrownBy(parsed::join).hasCause(Admission.REFUSAL);
      assertThatThrownBy(planned::join).hasCause(Admission.REFUSAL);
      assertThat(last.join()).isNotNull();
      assertThat(parse(cache, "SELECT 2").join()).hasSize(1);
      assertThat(known.planFor(Catalog.EMPTY, Outlook.of(Zone.UTC)).join().columns()).hasSize(1);
    }
  }

  private static CompletableFuture<List<Template>> parse(PlanCache cache, String sql) {
    return cache.parseAsWritten(sql, List.of()).statements();
  }
}
