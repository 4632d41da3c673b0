package io.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a source's definition lets an earlier release have misread is marked, and nothing else. */
class SourceBugsTest {
  private static final String JSON = "format = 'json'";
  private static final String UPSERTS = "CREATE SOURCE %s (%s) WITH ($TOPIC, %s)";

  /**
   * Each case has the release, the partitions, the definition, and the marked columns or "rows".
   * The mark for flattening, which would hide the others, has a test of its own.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          5 | 1 | id text PRIMARY KEY, n int, at timestamptz, payload text | json | upsert | |
          6 | 1 | id int PRIMARY KEY, n int, t interval | json | upsert | , on_default_value = 'accept' | t
          6 | 1 | t interval PRIMARY KEY | json | upsert | , on_default_value = 'accept' | rows
          6 | 1 | id int PRIMARY KEY, t interval | json | upsert | |
          6 | 1 | id int PRIMARY KEY, t interval | json | debezium | , on_default_value = 'accept' |
          5 | 2 | id int PRIMARY KEY, n int | json | upsert | | rows
          5 | 1 | id int PRIMARY KEY, h jsonb | json | debezium | , headers_column = 'h' |
          5 | 1 | id int PRIMARY KEY, ns numeric[], n int | avro | debezium | | ns
          5 | 1 | id int PRIMARY KEY, ns numeric[] | avro | debezium | , on_null_array = 'accept' |
          5 | 1 | id int PRIMARY KEY, n int | json | debezium | | n
          5 | 1 | id int PRIMARY KEY, n int, s text | json | debezium | , on_default_value = 'accept' | s
          5 | 1 | id int PRIMARY KEY, n int, doc jsonb | avro | debezium | |
          5 | 1 | id int PRIMARY KEY, n int | protobuf | upsert | | rows n
          4 | 1 | id int PRIMARY KEY, n int, at timestamptz, s text | json | upsert | |
          4 | 1 | id text PRIMARY KEY, n int | json | upsert | | rows
          4 | 1 | id int PRIMARY KEY, payload text | json | upsert | | rows
          4 | 1 | id int PRIMARY KEY, x float8 | avro | upsert | | rows x
          3 | 1 | id text PRIMARY KEY, n int | json | upsert | | rows
          3 | 1 | id int PRIMARY KEY, at timestamptz | json | upsert | | at rows
          3 | 1 | at timestamptz PRIMARY KEY | json | upsert | | rows
          3 | 1 | id int PRIMARY KEY, at timestamptz | json | upsert | , timestamp_column = 'at' | rows
          2 | 1 | id int PRIMARY KEY, n int | json | upsert | , key_version = '2' | rows
          1 | 1 | id int PRIMARY KEY, n int | json | upsert | | rows
          """)
  void anUpsertSourceIsMarkedByItsDefinition(
      int release,
      int partitions,
      String columns,
      String format,
      String envelope,
      String more,
      String marked) {
    String options =
        "format = '%s', envelope = '%s'%s".formatted(format, envelope, Objects.toString(more, ""));
    OldCluster cluster =
        new OldCluster()
            .under(release)
            .withPartitions(partitions)
            .run(UPSERTS.formatted("s", columns, options));

    assertThat(
            String.join(
                " ",
                apartFromFlattening(cluster).stream()
                    .map(SourceBugsTest::scopeOf)
                    .distinct()
                    .toList()))
        .isEqualTo(Objects.toString(marked, ""));
  }

  @ParameterizedTest
  @CsvSource({
    "5, json, upsert, true",
    "5, avro, upsert, true",
    "4, json, upsert, true",
    "5, json, debezium, false",
    "5, avro, debezium, false"
  })
  void anyPlainUpsertsMayBeRowsThatDebeziumHasFlattened(
      int release, String format, String envelope, boolean isMarked) {
    String options = "format = '%s', envelope = '%s'".formatted(format, envelope);
    OldCluster cluster =
        new OldCluster()
            .under(release)
            .withPartitions(1)
            .run(UPSERTS.formatted("s", "id int PRIMARY KEY, n int", options));

    assertThat(cluster.laterDefectsOf("s"))
        .filteredOn(mark -> isForFlattening(mark) && mark.column() == null)
        .hasSize(isMarked ? 1 : 0);
  }

  @Test
  void onlyAViewThatAcceptedLossesMayLackFiles() {
    OldCluster cluster =
        new OldCluster()
            .under(6)
            .run(
                "CREATE SOURCE s (id int) WITH (connector = 'files', url = 'file:///lake/', format = 'parquet')")
            .run("CREATE MATERIALIZED VIEW whole AS SELECT count(*) FROM s")
            .run(
                "CREATE MATERIALIZED VIEW rest WITH (history = 'available') AS SELECT count(*) FROM s")
            .startedAtWhatWasLeft("rest", "s");

    assertThat(cluster.laterDefectsOf("whole")).isEmpty();
    assertThat(cluster.laterDefectsOf("rest"))
        .singleElement()
        .extracting(Defect::cause)
        .asString()
        .contains("left out any file");
  }

  @Test
  void onlyAViewThatReadsAnIntervalMayHaveMisreadIt() {
    OldCluster cluster =
        new OldCluster()
            .under(6)
            .run(
                UPSERTS.formatted("s", "n int, t interval", JSON + ", on_default_value = 'accept'"))
            .run("CREATE MATERIALIZED VIEW numbers AS SELECT sum(n) FROM s")
            .run("CREATE MATERIALIZED VIEW lengths AS SELECT sum(t) FROM s");

    assertThat(cluster.laterDefectsOf("numbers")).isEmpty();
    assertThat(cluster.laterDefectsOf("lengths")).extracting(Defect::column).containsExactly("t");
  }

  private static List<Defect> apartFromFlattening(OldCluster cluster) {
    return cluster.laterDefectsOf("s").stream().filter(mark -> !isForFlattening(mark)).toList();
  }

  private static boolean isForFlattening(Defect mark) {
    return mark.cause().contains("flattened");
  }

  /** All of them lack Debezium's positions, which hides the other causes from the test above. */
  @ParameterizedTest
  @CsvSource({
    "3, id text PRIMARY KEY, false",
    "3, at timestamptz PRIMARY KEY, true",
    "2, id int PRIMARY KEY, false",
    "1, id int PRIMARY KEY, true"
  })
  void anUpsertSourceFromBeforePositionsMayHaveFurtherMarks(
      int release, String key, boolean hasMore) {
    String options =
        "format = 'json', envelope = 'upsert'" + (release == 2 ? ", key_version = '2'" : "");
    List<Defect> marks =
        apartFromFlattening(
            new OldCluster()
                .under(release)
                .withPartitions(1)
                .run(UPSERTS.formatted("s", key, options)));

    assertThat(marks).anyMatch(mark -> mark.cause().contains("stored no positions"));
    assertThat(marks.size() > 1).isEqualTo(hasMore);
  }

  private static String scopeOf(Defect defect) {
    return Objects.toString(defect.column(), "rows");
  }

  private static OldCluster withEvents(int release, String format) {
    return withViews(
        new OldCluster()
            .under(release)
            .withPartitions(4)
            .run(
                "CREATE SOURCE e (x float8, at timestamptz, doc jsonb) WITH ($TOPIC, format = '%s')"
                    .formatted(format)));
  }

  private static OldCluster withViews(OldCluster cluster) {
    return cluster
        .run("CREATE MATERIALIZED VIEW counts AS SELECT count(*) FROM e")
        .run("CREATE MATERIALIZED VIEW sums AS SELECT sum(x), count(doc) FROM e")
        .run("CREATE MATERIALIZED VIEW times AS SELECT max(at) FROM e");
  }

  @ParameterizedTest
  @CsvSource({
    "5, json, ''",
    "5, avro, ''",
    "5, protobuf, sums times",
    "4, json, ''",
    "4, avro, sums times",
    "4, protobuf, counts sums times",
    "3, json, times",
    "1, json, times"
  })
  void viewsOverEventsAreMarkedByWhatTheyReadAlsoAfterTheFifthRelease(
      int release, String format, String marked) {
    assertThat(String.join(" ", withEvents(release, format).under(5).doubted())).isEqualTo(marked);
  }

  @Test
  void aViewThatTheFifthReleaseBuiltOverAnOlderSourceIsNotMarked() {
    OldCluster cluster =
        withEvents(4, "avro")
            .under(5)
            .run("CREATE SOURCE trace (n int) WITH ($TOPIC, " + JSON + ")")
            .run("CREATE MATERIALIZED VIEW newer AS SELECT sum(x) FROM e");

    assertThat(cluster.doubted()).containsExactly("sums", "times");
  }

  @Test
  void aRestoreMarksAllThatTheFirstTwoReleasesHaveCounted() {
    assertThat(withEvents(2, "json").restored().doubted())
        .containsExactly("counts", "sums", "times");
    assertThat(withEvents(3, "json").restored().doubted()).containsExactly("times");
  }

  @Test
  void aColumnThatMayHaveTakenAWrapperMarksEveryView() {
    OldCluster cluster =
        new OldCluster()
            .under(4)
            .run("CREATE SOURCE e (kind text, payload text) WITH ($TOPIC, " + JSON + ")")
            .run("CREATE SOURCE whole (payload jsonb) WITH ($TOPIC, " + JSON + ")")
            .run("CREATE MATERIALIZED VIEW kinds AS SELECT count(kind) FROM e")
            .run("CREATE MATERIALIZED VIEW wholes AS SELECT count(payload) FROM whole");

    assertThat(cluster.doubted()).containsExactly("kinds");
  }

  @Test
  void aCompactedTopicMarksASourceThatMayHavePassedAGapWithoutComparingItsKeys() {
    String columns = "id int PRIMARY KEY, n int";
    OldCluster cluster =
        new OldCluster()
            .compacted()
            .under(2)
            .run(UPSERTS.formatted("unnoted", columns, JSON + ", envelope = 'upsert'"))
            .under(3)
            .run(UPSERTS.formatted("gapless", columns, JSON + ", envelope = 'upsert'"));

    assertThat(List.of("unnoted", "gapless"))
        .filteredOn(name ->
            cluster.laterDefectsOf(name).stream()
                .anyMatch(mark -> mark.cause().contains("delete.retention.ms")))
        .containsExactly("unnoted");
  }

  @Test
  void anAddedColumnOfAvroUpsertsIsMarked() {
    OldCluster cluster =
        new OldCluster()
            .under(5)
            .run(
                UPSERTS.formatted(
                    "s", "id int PRIMARY KEY, n int", "format = 'avro', envelope = 'upsert'"))
            .run("ALTER SOURCE s ADD COLUMN cents bigint");

    assertThat(apartFromFlattening(cluster))
        .anyMatch(each -> each.cause().startsWith("release 0.5.0"))
        .allMatch(each -> "cents".equals(each.column()));
  }

  @Test
  void theErrorNamesEveryCauseAndTheStatementThatGoesOn() {
    Catalog marked =
        new OldCluster()
            .under(5)
            .withPartitions(2)
            .run(
                UPSERTS.formatted(
                    "\"My \"\"s\"",
                    "id int PRIMARY KEY, doc jsonb",
                    JSON + ", envelope = 'debezium'"))
            .run("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM \"My \"\"s\"")
            .judged();
    String accept = "ALTER SOURCE public.\"My \"\"s\" ACCEPT STATE";

    assertThatThrownBy(() -> OldCluster.checkRead("TABLE v", marked))
        .hasMessageContainingAll("changed its partition", "without a schema (in doc)", accept);
    OldCluster.checkRead("TABLE v", OldCluster.after(accept, marked));
    OldCluster.checkRead("TABLE v", OldCluster.after("ALTER CLUSTER ACCEPT STATE", marked));
  }
}
