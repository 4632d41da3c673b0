package io.tidemark.connectors.records;

import static io.tidemark.testkit.Waiting.eagerly;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.connectors.Received;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.Sources;
import io.tidemark.connectors.kafka.PartitionBuffer;
import io.tidemark.connectors.kafka.Slicer;
import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.batch.RecordCursor;
import io.tidemark.connectors.registry.UnfilledNotes;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.runtime.system.SystemClock;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.TextFormat;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * A record is read with the schema that it names, wherever it names it and the registry keeps it.
 */
@Timeout(60)
class AvroDecoderTest {
  private static final List<SqlType> TYPES =
      List.of(SqlType.BIGINT, SqlType.BIGINT, SqlType.BIGINT);
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", SqlType.BIGINT),
          new Column("price", SqlType.BIGINT),
          new Column("units", SqlType.BIGINT));
  private static final String ORDER = record("price", "units");
  private static final String SWAPPED = record("units", "price");
  private static final String GUIDS = "/schemas/guids/00000000-0000-0000-0000-0000000000";

  /** The key 7 as text, and the numbers 50 and 2 with the schema 1. */
  private static final String KEY = "37";

  private static final String VALUE = "00000000016404";

  /** What the registry answers, by path and query. */
  private final Map<String, Object> answers = new ConcurrentHashMap<>();

  private HttpServer registry;
  private String context = "";
  private int keyVersion = 4;
  private int errorCode = 40403;

  /** What calls about subjects get, if not 200. With 0, their connections are closed. */
  private volatile int statusOfSubjects = 200;

  @BeforeEach
  void start() throws IOException {
    registry =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
    registry.start();
  }

  @AfterEach
  void stop() {
    registry.stop(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aHeaderNamesTheSchemaOfBareBytes(int version) throws Exception {
    keyVersion = version;
    answers.put(GUIDS + "01", Map.of("schema", "\"long\""));
    answers.put(GUIDS + "02", Map.of("schema", ORDER));
    answers.put(GUIDS + "03", Map.of("schema", SWAPPED));
    // In Avro, 25 is the character "2".
    assertThat(read("32", null, guid("key", "01"))).isEqualTo("delete (25, null, null)");
    assertThat(
            read(
                "32",
                "6404",
                guid("value", "03"),
                new RecordHeader("trace", null),
                guid("key", "01"),
                guid("value", "02")))
        .isEqualTo("(25, 50, 2)");
    assertThat(read("32", "6404", guid("value", "02"))).isEqualTo("(2, 50, 2)");
    assertThat(read("32", null, new RecordHeader("__key_schema_id", bytes("09"))))
        .isEqualTo("rejected");
    assertThat(read(KEY, "01" + "00".repeat(15) + "026404")).isEqualTo("(7, 50, 2)");
  }

  @Test
  void anIdIsLookedUpUnderTheSubjectOfItsPart() throws Exception {
    answers.put("/schemas/ids/1", Map.of("schema", SWAPPED));
    answers.put("/schemas/ids/1?subject=orders-key", Map.of("schema", "\"long\""));
    answers.put("/schemas/ids/1?subject=orders-value", Map.of("schema", ORDER));
    assertThat(read("000000000132", VALUE)).isEqualTo("(25, 50, 2)");
  }

  @Test
  void aReferenceStaysInTheContextOfItsSchema() throws Exception {
    List<?> references = List.of(Map.of("name", "Order", "subject", "order", "version", 1));
    answers.put(
        "/schemas/ids/1?subject=orders-value",
        Map.of("schema", "[\"Order\"]", "subject", ":.eu:orders-value", "references", references));
    answers.put(GUIDS + "01", Map.of("schema", "[\"Order\"]", "references", references));
    answers.put(GUIDS + "01/ids", List.of(Map.of("context", ".eu", "id", 1)));
    answers.put("/subjects/order/versions/1?deleted=true", Map.of("schema", SWAPPED));
    answers.put("/subjects/:.eu:order/versions/1?deleted=true", Map.of("schema", ORDER));
    assertThat(read(KEY, "0000000001006404")).isEqualTo("(7, 50, 2)");
    assertThat(read(KEY, "006404", guid("value", "01"))).isEqualTo("(7, 50, 2)");
  }

  @Test
  void anIdOfAnotherSubjectWaitsIfContextsDisagreeOnIt() throws Exception {
    answers.put("/schemas/ids/1", Map.of("schema", ORDER));
    answers.put("/contexts", List.of(".", ".eu"));
    assertThat(read(KEY, VALUE)).isEqualTo("(7, 50, 2)");

    answers.put("/schemas/ids/1?subject=:.eu:", Map.of("schema", SWAPPED));
    assertThat(read(KEY, VALUE)).contains("waits", "/contexts/.eu");
    answers.put("/schemas/ids/1?subject=orders-value", Map.of("schema", ORDER, "subject", "Order"));
    assertThat(read(KEY, VALUE)).contains("waits", "/contexts/.eu");

    context = "/contexts/.";
    assertThat(read(KEY, VALUE)).isEqualTo("(7, 50, 2)");
  }

  @Test
  void anEventFromBeforeARenameFillsTheColumnOfTheNewName() throws Exception {
    answers.put("/schemas/ids/1", Map.of("schema", record("cost", "units")));
    answers.put(
        "/subjects/orders-value/versions/latest",
        Map.of("schema", ORDER.replace("\"price\"", "\"price\",\"aliases\":[\"cost\"]")));
    assertThat(read(KEY, VALUE)).isEqualTo("(7, 50, 2)");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 401, 403, 404, 503})
  void withoutItsSubjectARecordWaitsIfARenameCouldFillAColumn(int status) throws Exception {
    answers.put("/schemas/types", List.of("AVRO"));
    answers.put("/schemas/ids/1", Map.of("schema", record("cost", "units")));
    answers.put("/schemas/ids/2", Map.of("schema", ORDER));
    answers.put(
        "/schemas/ids/3",
        Map.of(
            "schema",
            "[%s, %s]".formatted(record("cost", "units"), ORDER.replace("Order", "Refund"))));
    statusOfSubjects = status;
    assertThat(read(KEY, VALUE)).as("in a source of 0.4.0").contains("waits");
    keyVersion = 5;

    assertThat(read(KEY, VALUE)).contains("waits", "renamed to column \"price\"");
    assertThat(read(KEY, "00000000026404")).isEqualTo("(7, 50, 2)");
    assertThat(read(KEY, "0000000003006404")).contains("waits");
    context = " aliases=price=price";
    assertThat(read(KEY, VALUE)).isEqualTo("(7, null, 2)");
  }

  /** Producers have gone over to subjects of other names, and the topic's own is left behind. */
  @Test
  void soItDoesIfTheSubjectLacksItsSchema() throws Exception {
    answers.put("/schemas/types", List.of("AVRO"));
    answers.put("/schemas/ids/1", Map.of("schema", record("cost", "units")));
    answers.put(
        "/subjects/orders-value/versions/latest",
        Map.of("version", 1, "schema", record("old", "units")));
    answers.put("/subjects/orders-value/versions?deleted=true", List.of(1));
    keyVersion = 5;

    assertThat(read(KEY, VALUE)).contains("waits", "renamed to column \"price\"");
    context = " aliases=price=amount";
    assertThat(read(KEY, VALUE)).as("with another field's alias").contains("waits");
    context = " aliases=price=cost";
    assertThat(read(KEY, VALUE)).isEqualTo("(7, 50, 2)");
  }

  @Test
  void aStrayRecordThatLooksLikeAGuidCanBeRejectedThoughTheRegistryKnowsNoGuids() throws Exception {
    errorCode = 404;
    String stray = "01" + "ff".repeat(20);
    assertThat(read(KEY, stray)).contains("cannot ask");
    answers.put("/schemas/types", List.of("AVRO"));
    assertThat(read(KEY, stray)).contains("unknown_schema = 'reject'");
  }

  /**
   * The topic has no subject, as a mirror's copy has none, and its older records lack a column. Or
   * a proxy hides the subject, in which one of their fields is renamed to that column.
   */
  @Test
  void withoutItsSubjectARecordWhoseFieldsAllHaveColumnsLacksTheOthers() throws Exception {
    answers.put("/schemas/types", List.of("AVRO"));
    answers.put("/schemas/ids/1", Map.of("schema", record("id", "units")));
    statusOfSubjects = 404;
    keyVersion = 5;

    assertThat(read(KEY, "00000000010e04")).isEqualTo("(7, null, 2)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void anOversizedRecordOutdatesTheKeyThatItsHeaderGives(String codec) throws Exception {
    answers.put(GUIDS + "01", Map.of("schema", "\"long\""));
    answers.put("/schemas/ids/1", Map.of("schema", ORDER));
    byte[] huge = new byte[17 << 20];
    Header named = guid("key", "01");
    Header[] around = {
      guid("key", "09"), new RecordHeader("trace", huge), named, guid("value", "09")
    };
    SimpleRecord small = new SimpleRecord(0, bytes(KEY), bytes(VALUE));
    MemoryRecords log =
        MemoryRecords.withRecords(
            Compression.of(codec).build(),
            small,
            new SimpleRecord(0, bytes("32"), huge, new Header[] {named}),
            new SimpleRecord(0, bytes("34"), null, around),
            new SimpleRecord(0, bytes("32"), huge),
            new SimpleRecord(0, huge, null, new Header[] {named}),
            new SimpleRecord(0, null, huge),
            small);
    assertThat(slices((DefaultRecordBatch) log.firstBatch()))
        .containsExactly(
            "(7, 50, 2)",
            "rejected (25, null, null)",
            "rejected (26, null, null)",
            "rejected (2, null, null)",
            "rejected",
            "rejected",
            "(7, 50, 2)");
  }

  /** Returns what a new reader makes of each slice of a batch. */
  private List<String> slices(DefaultRecordBatch batch) throws Exception {
    FetchBudget budget = new FetchBudget(new MemoryPool(2 << 20));
    PartitionBuffer partition = new PartitionBuffer(budget, "log", 0, 0);
    Slicer slicer = new Slicer(budget, this::decoder, new ErrorPolicy(false, Set.of()));
    List<String> results = new ArrayList<>();
    for (long position = 0; position <= batch.lastOffset(); position += slicer.count) {
      Slicer.Order order =
          new Slicer.Order(partition, batch, null, slicer.resting, position, Long.MAX_VALUE, 0);
      Received sink = new Received(TYPES);
      slicer.positions.begin(sink);
      slicer.cut(order, 1, Integer.MAX_VALUE);
      if (slicer.count > 0) {
        slicer.decode(order, LogHoles.NONE, sink);
        results.add(resultOf(slicer.decoder(), sink));
      } else {
        // The schema is on its way.
        Thread.sleep(1);
      }
    }
    return results;
  }

  /** Returns what a new reader makes of a record in hexadecimal, or why it waits. */
  private String read(String key, String value, Header... headers) throws Exception {
    RecordDecoder decoder = decoder();
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    DefaultRecord.writeTo(
        new DataOutputStream(log),
        0,
        0,
        Utils.wrapNullable(bytes(key)),
        Utils.wrapNullable(bytes(value)),
        headers);
    RecordCursor record = new RecordCursor();
    record.bytes = log.toByteArray();
    record.end = record.bytes.length;
    assertThat(record.next()).isTrue();
    if (!eagerly()
        .until(
            () -> decoder.isReadyFor(record), ready -> ready || decoder.obstacle().isPresent())) {
      return decoder.obstacle().orElseThrow();
    }
    Received sink = new Received(TYPES);
    decoder.add(0, record, sink);
    decoder.settle(0, record, sink);
    return resultOf(decoder, sink);
  }

  private static String resultOf(RecordDecoder decoder, Received sink) {
    List<String> results = new ArrayList<>();
    sink.rejections.forEach(_ -> results.add("rejected"));
    decoder.flush(batch -> {
      long deletes = ((LongVector) batch.column(TYPES.size() + Upserts.TOMBSTONE)).values[0];
      results.add(
          (deletes == 1 ? "delete " : "") + TextFormat.formatRow(TYPES, batch.columns(), 0));
    });
    return String.join(" ", results);
  }

  private RecordDecoder decoder() {
    Relation.Source plain =
        Sources.source(
            COLUMNS,
            "format=avro topic=orders envelope=upsert key_version=%d registry=http://localhost:%d%s"
                .formatted(keyVersion, registry.getAddress().getPort(), context));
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
        .get();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (statusOfSubjects != 200 && exchange.getRequestURI().getPath().startsWith("/subjects")) {
        if (statusOfSubjects > 0) {
          exchange.sendResponseHeaders(statusOfSubjects, -1);
        }
        return;
      }
      Object answer = answers.get(exchange.getRequestURI().getSchemeSpecificPart());
      byte[] json =
          JsonMapper.shared()
              .writeValueAsBytes(answer == null ? Map.of("error_code", errorCode) : answer);
      exchange.sendResponseHeaders(answer == null ? 404 : 200, json.length);
      exchange.getResponseBody().write(json);
    }
  }

  private static Header guid(String part, String lastByte) {
    return new RecordHeader("__" + part + "_schema_id", bytes("01" + "00".repeat(15) + lastByte));
  }

  private static byte[] bytes(String hex) {
    return hex == null ? null : HexFormat.of().parseHex(hex);
  }

  private static String record(String first, String second) {
    return """
    {"type":"record","name":"Order","fields":[{"name":"%s","type":"long"},{"name":"%s","type":"long"}]}\
    """
        .formatted(first, second);
  }
}
