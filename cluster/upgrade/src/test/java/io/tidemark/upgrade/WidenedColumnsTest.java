package io.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A widening kept the state of all of a source's views, as a replacement of each would. */
class WidenedColumnsTest {
  private static final String VIEW = "CREATE OR REPLACE MATERIALIZED VIEW ";

  private final OldCluster cluster =
      new OldCluster()
          .under(4)
          .run("CREATE SOURCE e (id bigint, sku text) WITH ($TOPIC, format = 'json')")
          .run("ALTER SOURCE e ADD COLUMN cents bigint")
          .run("ALTER SOURCE e ADD COLUMN weight float8");

  private void createAndReplace(String view, String total) {
    cluster.run(VIEW + "%s AS SELECT %s FROM e".formatted(view, total));
    cluster.run(VIEW + "%s AS SELECT %s, %2$s + 1 AS more FROM e".formatted(view, total));
  }

  @Test
  void keptStateOfAnAddedColumnThatCanHaveWidenedIsMarked() {
    createAndReplace("total", "sum(cents)");
    cluster.run(VIEW + "later AS SELECT sum(cents) FROM e");
    assertThat(cluster.doubted()).containsExactly("total");
  }

  @Test
  void keptStateOfATextThatCanHaveBeenPaddedIsMarkedAlsoAfterTheFifthRelease() {
    createAndReplace("skus", "count(DISTINCT sku)");
    cluster.run(VIEW + "later AS SELECT count(DISTINCT sku) FROM e");

    assertThat(cluster.under(5).doubted()).containsExactly("skus");
  }

  @Test
  void aViewThatIsOlderThanTheStateShowsThatNothingHasWidened() {
    cluster.run(VIEW + "older AS SELECT count(*) FROM e");
    createAndReplace("total", "sum(cents)");
    assertThat(cluster.doubted()).isEmpty();
  }

  @Test
  void aColumnThatTheSourceAlwaysHadIsNotMarked() {
    createAndReplace("total", "sum(id)");
    assertThat(cluster.doubted()).isEmpty();
  }

  @Test
  void aTypeThatNoneWidensToIsNotMarked() {
    createAndReplace("total", "sum(weight)");
    assertThat(cluster.doubted()).isEmpty();
  }
}
