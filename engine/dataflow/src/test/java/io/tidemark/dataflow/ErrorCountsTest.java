package io.tidemark.dataflow;

import static io.tidemark.types.SqlState.DIVISION_BY_ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.standing.ViewErrors;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewError;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each commit record lists the views' errors, so rows must not each add one. */
class ErrorCountsTest {
  private final Engine engine =
      new Engine(4, 1)
          .create("CREATE TABLE t (ref text PRIMARY KEY)")
          .create("CREATE MATERIALIZED VIEW v AS SELECT ref::integer, count(*) FROM t GROUP BY 1");

  @Test
  void rowsWithTheirOwnMessagesShareAFewCausesAndAreCountedExactly() {
    Random random = new Random(1);
    List<String> failing = new ArrayList<>();
    List<RelationStatus> errors = List.of();
    for (int epoch = 0; epoch < 200 || !failing.isEmpty(); epoch++) {
      List<RelationStatus> changes = new ArrayList<>();
      for (int i = epoch < 200 ? random.nextInt(6) : 0; i > 0; i--) {
        failing.add("value " + random.nextInt(50));
        changes.add(error(failing.getLast(), 1));
      }
      for (int i = random.nextInt(5); i > 0 && !failing.isEmpty(); i--) {
        changes.add(error(failing.remove(random.nextInt(failing.size())), -1));
      }
      Collections.shuffle(changes, random);
      errors = ViewErrors.after(errors, changes, engine.catalog());

      assertThat(errors)
          .hasSizeLessThanOrEqualTo(4)
          .allMatch(error -> ((ViewError) error).rows() > 0);
      assertThat(RelationStatus.all(ViewError.class, errors).mapToLong(ViewError::rows).sum())
          .isEqualTo(failing.size());
    }
  }

  @Test
  void aViewFailsUntilTheLastOfManyBadRowsHasGone() {
    engine.insert("t", "7").insert("t", refs(0, 1000)).commit();
    engine.delete("t", refs(1, 1000)).commit();
    assertThatThrownBy(() -> engine.read("v")).hasMessageContaining("out of range");

    assertThat(engine.delete("t", refs(0, 1)).commit().read("v")).containsExactly("7,1");
  }

  private RelationStatus error(String message, long rows) {
    return new ViewError(engine.relation("v").id(), DIVISION_BY_ZERO, message, "", rows, 1, false);
  }

  private static String[] refs(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> "" + (3_000_000_000L + i))
        .toArray(String[]::new);
  }
}
