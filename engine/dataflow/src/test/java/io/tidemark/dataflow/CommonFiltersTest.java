package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.dataflow.lane.DataflowPlan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views whose conditions begin alike give the rows and the errors that each would give alone. */
class CommonFiltersTest {
  private static final String COLUMNS = "k int, a int, b int, s text";

  private final Engine engine =
      new Engine(3, 1)
          .create(Sql.source("e", COLUMNS))
          .create("CREATE TABLE t (%s)".formatted(COLUMNS));

  @ParameterizedTest
  @ValueSource(strings = {"e", "t"})
  void eachViewKeepsItsOwnRows(String input) {
    views(
        input,
        "s = 'x'",
        "s = 'x' AND a > 1",
        "s = 'x' AND a > 1 AND b > 1",
        "s = 'x' AND b > 1",
        "s = 'y'",
        "s = 'y'");
    engine.insert(input, "1,1,1,x", "2,2,1,x", "3,2,2,x", "4,1,2,x", "5,2,2,z").commit();
    engine.insert(input, "6,2,2,NULL", "7,NULL,2,x").commit();

    assertThat(engine.read("v0")).containsExactly("1", "2", "3", "4", "7");
    assertThat(engine.read("v1")).containsExactly("2", "3");
    assertThat(engine.read("v2")).containsExactly("3");
    assertThat(engine.read("v3")).containsExactly("3", "4", "7");
    assertThat(engine.read("v4")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "z", "NULL"})
  void aLaterTermFailsOnlyItsViewAndOnlyWhereItWouldAlone(String text) {
    // The last condition means the same as the first, but shares nothing.
    views("t", "s = 'x' AND a / b > 1", "s = 'x' AND a > 5", "lower(s) = 'x' AND a / b > 1");
    engine.insert("t", "2,9,1,x", "3,4,0," + text).commit();

    assertThat(fails("v0")).isEqualTo(fails("v2"));
    assertThat(engine.read("v1")).containsExactly("2");
    assertThat(engine.delete("t", "3,4,0," + text).commit().read("v0")).containsExactly("2");
  }

  private boolean fails(String view) {
    return catchThrowable(() -> engine.read(view)) != null;
  }

  @Test
  void aCommonTermFailsAllItsViews() {
    views("t", "a / b > 1 AND k > 0", "a / b > 1 AND k > 1");
    engine.insert("t", "2,4,0,x", "3,4,1,x").commit();
    assertThatThrownBy(() -> engine.read("v0")).hasMessageContaining("division by zero");
    assertThatThrownBy(() -> engine.read("v1")).hasMessageContaining("division by zero");

    assertThat(engine.delete("t", "2,4,0,x").commit().read("v1")).containsExactly("3");
  }

  @Test
  void viewsOfDifferentValuesShareTheirRoom() {
    views("e", "s = 'x'", "s = 'y'", "s = 'z'");
    long slices = bytesPerEvent();
    engine.create("CREATE MATERIALIZED VIEW again AS SELECT k FROM e WHERE s = 'x'");

    assertThat(bytesPerEvent()).isEqualTo(2 * slices);
  }

  private long bytesPerEvent() {
    return DataflowPlan.of(engine.catalog(), 1)
        .newDataflow()
        .costOf(engine.relation("e").id())
        .fixedBytes();
  }

  private void views(String input, String... conditions) {
    for (int i = 0; i < conditions.length; i++) {
      engine.create(
          "CREATE MATERIALIZED VIEW v%d AS SELECT k FROM %s WHERE %s"
              .formatted(i, input, conditions[i]));
    }
    engine.commit();
  }
}
