package io.tidemark.plan.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.ddl.WrittenOptions;
import io.tidemark.plan.source.WayOn;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is shown of a source: the statements in its errors, and its options. */
class SourceTextsTest {
  @ParameterizedTest
  @ValueSource(strings = {"<name>", "orders", "shop.orders", "\"shop.a \"\" b\""})
  void storedAdviceGetsThePresentName(String stored) {
    String advice = "run ALTER SOURCE %1$s SET (a = 'b'); ALTER SOURCE %1$s RESUME";
    assertThat(WayOn.shown(advice.formatted(stored), source(List.of(), Map.of())))
        .isEqualTo(advice.formatted("\"A.b\".\"$1\""));
  }

  @Test
  void copyLacksThePastButKnowsFormerUnits() {
    Map<String, String> stored =
        Map.of(
            "on_error", "reject",
            "rejected_offsets", "0:1",
            "followed_mirrors", "a b:1",
            "former_lengths", "1:6",
            "former_timestamp_units", "seconds",
            "archive_claim", "7",
            "key_version", "4");
    assertThat(WrittenOptions.of(source(List.of(0), stored)))
        .isEqualTo(Map.of("on_error", "reject", "former_timestamp_units", "seconds"));
  }

  @Test
  void copyReadsKeysAsTheOriginalDoes() {
    Map<String, String> stored = Map.of("key_version", "2");
    assertThat(WrittenOptions.of(source(List.of(0), stored))).isEqualTo(stored);
    assertThat(WrittenOptions.of(source(List.of(), stored))).isEmpty();
  }

  private static Relation.Source source(List<Integer> key, Map<String, String> options) {
    return new Relation.Source(
        new RelationId(Catalog.FIRST_USER_ID),
        RelationHeader.of(new QualifiedName("A.b", "$1")),
        List.of(new Column("id", SqlType.BYTEA)),
        key,
        options,
        false);
  }
}
