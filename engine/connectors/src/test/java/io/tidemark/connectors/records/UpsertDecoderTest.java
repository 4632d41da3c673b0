package io.tidemark.connectors.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.json.KeyDecoder;
import io.tidemark.connectors.json.ValueParser;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.TextFormat;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UpsertDecoderTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", SqlType.BIGINT),
          new Column("sku", SqlType.TEXT),
          new Column("price", SqlType.NUMERIC));

  /** Returns the event's columns and whether it is a tombstone, or why it is rejected. */
  private static String read(List<Integer> primaryKey, String key, String value) {
    UpsertDecoder decoder =
        new UpsertDecoder(
            COLUMNS,
            Set.of(),
            primaryKey,
            KeyDecoder.Style.ANY,
            ValueParser.DEFAULT,
            null,
            BareRecords.NONE);
    assertThat(decoder.add(0, record(null, "{\"id\": 1, \"price\": \"none\"}"))).isNotNull();
    String problem = decoder.add(0, record(key, value));
    List<String> rows = new ArrayList<>();
    List<SqlType> types = List.of(SqlType.BIGINT, SqlType.TEXT, SqlType.NUMERIC);
    decoder.flush(batch -> {
      assertThat(batch.size()).isEqualTo(1);
      long tombstone = ((LongVector) batch.column(types.size() + Upserts.TOMBSTONE)).values[0];
      rows.add((tombstone == 1 ? "delete " : "") + TextFormat.formatRow(types, batch.columns(), 0));
    });
    assertThat(rows).hasSize(problem == null ? 1 : 0);
    return problem == null ? rows.getFirst() : problem;
  }

  private static RawRecord record(String key, String value) {
    RawRecord record = new RawRecord();
    byte[] both =
        (Objects.toString(key, "") + Objects.toString(value, "")).getBytes(StandardCharsets.UTF_8);
    record.bytes = both;
    record.keyLength = key == null ? -1 : key.getBytes(StandardCharsets.UTF_8).length;
    record.valueStart = Math.max(0, record.keyLength);
    record.valueLength = value == null ? -1 : both.length - record.valueStart;
    return record;
  }

  @Test
  void aKeyOfOneColumnIsAnObjectAJsonStringOrBareText() {
    for (String key : List.of("é-1", "\"\\u00e9-1\"", "{\"sku\": \"é-1\"}", " {\"SKU\":\"é-1\"}")) {
      assertThat(read(List.of(1), key, "{\"id\": 7, \"price\": 2.50}")).isEqualTo("(7, é-1, 2.50)");
      assertThat(read(List.of(1), key, null)).isEqualTo("delete (null, é-1, null)");
    }
    for (String key : List.of("7", "\"7\"", "{\"id\": 7}")) {
      assertThat(read(List.of(0), key, "{\"id\": 7}")).isEqualTo("(7, null, null)");
    }
  }

  @Test
  void textThatOnlyLooksLikeJsonIsTakenAsItIs() {
    for (String key : List.of("{abc}", "\"a\"b\"", "12", "null", "")) {
      assertThat(read(List.of(1), key, "{}")).isEqualTo("(null, " + key + ", null)");
    }
  }

  @Test
  void aKeyOfSeveralColumnsIsAnObject() {
    assertThat(read(List.of(1, 0), "{\"id\": 7, \"sku\": \"a\"}", null))
        .isEqualTo("delete (7, a, null)");
    assertThat(read(List.of(1, 0), "{\"id\": 7}", "{\"sku\": \"a\"}")).contains("no \"sku\"");
    assertThat(read(List.of(1, 0), "7", "{}")).contains("key", "not a JSON object");
  }

  @Test
  void aRecordWithoutAKeyGoesByItsValue() {
    assertThat(read(List.of(0), null, "{\"id\": 7}")).isEqualTo("(7, null, null)");
    assertThat(read(List.of(0), null, "{}")).contains("no \"id\"");
    assertThat(read(List.of(0), null, null)).contains("no \"id\"");
  }

  @Test
  void aKeyThatCannotBeReadOrContradictsTheValueIsRejected() {
    assertThat(read(List.of(0), "seven", "{\"id\": 7}")).contains("key", "seven");
    assertThat(read(List.of(0), "8", "{\"id\": 7}")).contains("differ in \"id\"");
    assertThat(read(List.of(1), "{\"other\": 1}", "{}")).contains("no \"sku\"");
    assertThat(read(List.of(0), "7", "oops")).contains("JSON");
  }
}
