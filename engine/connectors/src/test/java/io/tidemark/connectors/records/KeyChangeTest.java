package io.tidemark.connectors.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.Sources;
import io.tidemark.connectors.kafka.batch.RecordCursor;
import io.tidemark.connectors.registry.UnfilledNotes;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.runtime.system.SystemClock;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.junit.jupiter.api.Test;

/** Debezium ends a change of the primary key with an insert, which may lack large values. */
class KeyChangeTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", SqlType.BIGINT), new Column("prices", SqlType.arrayOf(SqlType.DOUBLE)));
  private static final Header OLD_KEY =
      new RecordHeader("__debezium.oldkey", "{\"id\":1}".getBytes(UTF_8));

  @Test
  void aNullArrayStopsTheSourceOnlyInAnInsertThatChangesTheKey() throws Exception {
    assertThat(reasonToStop("null", OLD_KEY))
        .contains("primary key", "REPLICA IDENTITY", "on_null_array");
    assertThat(reasonToStop("[1.5]", OLD_KEY)).isNull();
    assertThat(reasonToStop("null")).isNull();
  }

  @Test
  void soItDoesInAFlattenedInsert() throws Exception {
    String row = "{\"prices\":null,\"__op\":\"c\"}";
    assertThat(reasonToStop("upsert", row, OLD_KEY)).contains("primary key", "on_null_array");
    assertThat(reasonToStop("upsert", "{\"prices\":null}", OLD_KEY)).contains("primary key");
    assertThat(reasonToStop("upsert", "{\"prices\":[1.5]}", OLD_KEY)).isNull();
    assertThat(reasonToStop("upsert", row)).isNull();
  }

  private static String reasonToStop(String prices, Header... headers) throws Exception {
    String event = "{\"op\":\"c\",\"after\":{\"id\":2,\"prices\":%s}}".formatted(prices);
    return reasonToStop("debezium", event, headers);
  }

  private static String reasonToStop(String envelope, String event, Header... headers)
      throws Exception {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    DefaultRecord.writeTo(
        new DataOutputStream(log), 0, 0, UTF_8.encode("2"), UTF_8.encode(event), headers);
    RecordCursor record = new RecordCursor();
    record.bytes = log.toByteArray();
    record.end = record.bytes.length;
    assertThat(record.next()).isTrue();
    Relation.Source plain =
        Sources.source(
            COLUMNS,
            "format=json key_version=4 on_default_value=accept envelope="
                + envelope
                + (envelope.equals("upsert") ? " on_flattened=accept" : ""));
    Relation.Source source =
        new Relation.Source(
            plain.id(),
            RelationHeader.inPublic(plain.name()),
            COLUMNS,
            List.of(0),
            plain.options(),
            false);
    return new SourceFormat(source, new SourceOptions(source.options()))
        .decoders(
            new WantedColumns(Sources.allColumns(source)),
            new UnfilledNotes(Set.of()),
            new SystemClock())
        .get()
        .reasonToStop(record);
  }
}
