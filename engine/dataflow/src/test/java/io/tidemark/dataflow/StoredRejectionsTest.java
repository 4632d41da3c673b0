package io.tidemark.dataflow;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Relation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.1.0 left a dropped source's rejected events under a name that another may have now. */
class StoredRejectionsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "column \"q\": value \"3000000000\" is out of range for type integer",
        "column \"q\": invalid input syntax for type integer: \"2.0\"",
        "column \"at\": invalid input syntax for type date: \"noon\"",
        "column \"code\": value too long for type character varying(3)",
        "column \"gone\": numeric field overflow"
      })
  void anEventThatFailedInAColumnWhichTheSourceLacksIsNotItsOwn(String reason) {
    assertThat(listed(reason)).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "column \"q\": invalid input syntax for type bigint: \"2.0\"",
        "column \"q\": invalid input syntax for type bigint: \"1\" is out of range for type integer",
        "column \"q\": value \"30000000000000000000\" is out of range for type bigint",
        "column \"at\": invalid input syntax for type timestamp with time zone: \"noon\"",
        "column \"code\": value too long for type character varying(5)",
        "column \"price\": invalid input syntax for type numeric: \"x\"",
        "column \"price\": numeric field overflow",
        "column \"sizes\": invalid input syntax for type integer: \"x\"",
        "column \"extra\": invalid input syntax for type json: \"x\" is unexpected",
        "column \"q\": x\": invalid input syntax for type integer: \"x\"",
        "the record has no value"
      })
  void anyOtherMayBe(String reason) {
    assertThat(listed(reason)).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "{\"price\": 50}; 0",
        "{\"Price\" : \"50.5\", \"q\": 1}; 0",
        "{\"price\": 500}; 1",
        "{\"price\": 500, \"old\": {\"price\": 5}}; 1",
        "{\"price\": 5, \"note\": \"...; 1"
      })
  void anOverflowIsNotItsOwnIfTheNumberFits(String payload, int listed) {
    assertThat(listed("column \"price\": numeric field overflow", payload)).isEqualTo(listed);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "key_column = 'code'; the record's key has no \"q\"; {}; 0",
        "format = 'json'; the record's key and its value differ in \"q\"; {}; 0",
        "format = 'json'; the record's key: the event is not valid UTF-8; {}; 0",
        "key_column = 'code'; the record's key: the event is not valid UTF-8; {}; 1",
        "format = 'json'; it does not start with a zero and a schema's id; \\x7b; 0",
        "format = 'avro'; it does not start with a zero and a schema's id; \\x7b; 1",
        "format = 'avro'; invalid JSON: Illegal character; \uFFFDx; 0",
        "format = 'json'; invalid JSON: Illegal character; \uFFFDx; 1",
        "format = 'avro'; the event is not valid UTF-8; {\"code\":\"\uFFFD\"}; 1"
      })
  void aReasonIsNotItsOwnIfItNeedsOtherOptions(
      String option, String reason, String payload, int listed) {
    assertThat(listed(option, reason, payload)).isEqualTo(listed);
  }

  @Test
  void aFloodLeavesTheEventsOfTheSourceThatHadItsNameBefore() {
    Engine engine =
        new Engine(1024, 1).create("CREATE SOURCE orders (n int) WITH (connector = 'test')");
    Relation rejections = engine.relation("tidemark.rejections");
    engine.change(
        rejections,
        IntStream.range(0, 5000)
            .mapToObj(n -> List.of("orders", "0", "" + n, "early", ""))
            .toList(),
        1);
    engine.commit().replace("ALTER SOURCE orders RENAME TO old_orders");
    engine.create("CREATE SOURCE orders (n int) WITH (connector = 'test')");
    for (int epoch = 0; epoch < 4; epoch++) {
      engine.commit().change(rejections, nCopies(2000, List.of("orders", "0", "0", "late", "")), 1);
    }
    assertThat(engine.commit().read("tidemark.rejected_events"))
        .filteredOn(row -> row.contains("early"))
        .hasSize(5000);
  }

  @Test
  void aFloodOfOneSourcesEventsLeavesThoseOfAnother() {
    Engine engine =
        new Engine(1024, 1)
            .create("CREATE SOURCE quiet (n int) WITH (connector = 'test')")
            .create("CREATE SOURCE noisy (n int) WITH (connector = 'test')")
            .create(
                "CREATE MATERIALIZED VIEW counts AS SELECT source, count(*) FROM tidemark.rejected_events GROUP BY 1");
    Relation rejections = engine.relation("tidemark.rejections");
    engine.change(
        rejections,
        IntStream.range(0, 5000).mapToObj(n -> List.of("quiet", "0", "" + n, "bad", "")).toList(),
        1);
    // Equal rows all go to one shard.
    for (int epoch = 0; epoch < 4; epoch++) {
      engine.commit().change(rejections, nCopies(2000, List.of("noisy", "0", "0", "bad", "")), 1);
    }
    int kept = engine.commit().read("tidemark.rejected_events").size();
    assertThat(kept).isLessThan(5000 + 3000);
    assertThat(engine.read("counts")).containsExactly("noisy," + (kept - 5000), "quiet,5000");
  }

  private static long listed(String reason) {
    return listed(reason, "{}");
  }

  private static long listed(String reason, String payload) {
    return listed("format = 'json'", reason, payload);
  }

  private static long listed(String option, String reason, String payload) {
    Engine engine =
        new Engine(2, 1)
            .create(
                """
                CREATE SOURCE orders (q bigint, at timestamptz, code varchar(5), price numeric(4, 2),
                  sizes int[], extra jsonb, "q"": x" int) WITH (connector = 'test', %s)
                """
                    .formatted(option));
    List<String> event = List.of("orders", "0", "1", reason, payload);
    engine.change(engine.relation("tidemark.rejections"), List.of(event), 1).commit();
    return engine.storedRejections("orders").count();
  }
}
