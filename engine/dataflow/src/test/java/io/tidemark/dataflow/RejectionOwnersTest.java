package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.QualifiedName;
import org.junit.jupiter.api.Test;

/** A dropped source takes its own rejected events with it, whoever has its name by then. */
class RejectionOwnersTest {
  private final Engine engine =
      new Engine(1, 1)
          .create("CREATE SOURCE orders (n int) WITH (connector = 'test')")
          .create("CREATE SOURCE next (n int) WITH (connector = 'test')");

  RejectionOwnersTest() {
    reject("orders", "first");
    reject("next", "second");
    rename("orders", "old");
    rename("next", "orders");
    reject("orders", "second");
  }

  @Test
  void theEventsOfTheNamesEarlierOwnerGo() {
    assertThat(engine.drop("old").commit().read("tidemark.rejected_events"))
        .containsExactlyInAnyOrder("next,0,1,bad,second", "orders,0,1,bad,second");
  }

  @Test
  void theEventsOfTheNamesLaterOwnerGo() {
    assertThat(engine.drop("orders").commit().read("tidemark.rejected_events"))
        .containsExactly("orders,0,1,bad,first");
  }

  private void reject(String source, String payload) {
    engine.insert("tidemark.rejections", source + ",0,1,bad," + payload).commit();
  }

  private void rename(String from, String to) {
    engine.adopt(
        engine.catalog().updating(engine.relation(from).renamed(QualifiedName.inPublic(to))));
  }
}
