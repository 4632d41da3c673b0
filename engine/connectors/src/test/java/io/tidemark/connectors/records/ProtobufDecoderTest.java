package io.tidemark.connectors.records;

import static io.tidemark.testkit.Waiting.eagerly;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Duration;
import com.google.protobuf.Int32Value;
import com.google.protobuf.ListValue;
import com.google.protobuf.NullValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Timestamp;
import com.google.protobuf.Value;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.connectors.Received;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.Sources;
import io.tidemark.connectors.kafka.PartitionBuffer;
import io.tidemark.connectors.kafka.Slicer;
import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.batch.RecordCursor;
import io.tidemark.connectors.kafka.batch.RecordRun;
import io.tidemark.connectors.registry.UnfilledNotes;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.runtime.system.SystemClock;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.TextFormat;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.json.JsonMapper;

/**
 * What protobuf-java writes gives the same row whether it is read alone, in a run or by way of
 * JSON.
 */
@Timeout(120)
class ProtobufDecoderTest {
  private static final String PROTO3 = "syntax = \"proto3\"; package shop; ";
  private static final String ID = "0000000001";
  private static final String FRAME = ID + "00";
  private static final String REJECTED = "rejected: ";

  private final Map<String, Object> answers = new ConcurrentHashMap<>();
  private final List<Column> columns = new ArrayList<>();
  private final List<RecordDecoder> decoders = new ArrayList<>();
  private HttpServer registry;
  private int runs;

  private interface Writing {
    void to(CodedOutputStream out) throws IOException;
  }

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

  @Test
  void scalarsKeepTheirExtremesAndAreTheirDefaultsIfAbsent() throws Exception {
    schema(
        PROTO3
            + """
            enum Kind { NEW = 0; OLD = 1; }
            message M { int32 a = 1; sint32 b = 2; sfixed32 c = 3; uint32 d = 4; fixed32 e = 5; sint64 f = 6; sfixed64 g = 7;
              uint64 h = 8; fixed64 i = 9; double j = 10; float k = 11; bool l = 12; string m = 13; Kind n = 14; bytes o = 15;
              Kind p = 1000; optional int32 q = 17; }
            """);
    columns(SqlType.BIGINT, "a b c d e f g");
    columns(SqlType.NUMERIC, "h i");
    columns(SqlType.DOUBLE, "j k");
    columns(SqlType.BOOLEAN, "l");
    columns(SqlType.TEXT, "m n");
    columns(SqlType.BYTEA, "o");
    columns(SqlType.INTEGER, "p q");
    byte[] message =
        written(out -> {
          out.writeInt32(1, Integer.MIN_VALUE);
          out.writeSInt32(2, Integer.MIN_VALUE);
          out.writeSFixed32(3, -1);
          out.writeUInt32(4, -1);
          out.writeFixed32(5, -1);
          out.writeSInt64(6, Long.MIN_VALUE);
          out.writeSFixed64(7, -2);
          out.writeUInt64(8, -1);
          out.writeFixed64(9, -1);
          out.writeDouble(10, Double.NEGATIVE_INFINITY);
          out.writeFloat(11, 0.1f);
          out.writeBool(12, true);
          out.writeString(13, "é\"");
          out.writeEnum(14, 7);
          out.writeByteArray(15, new byte[] {0, -1});
          out.writeInt32(17, 0);
          out.writeEnum(1000, 1);
        });
    readDamaged(message);
    assertThat(runs).isPositive();
    // An earlier value of the first field, and a field that the schema lacks.
    assertThat(read(FRAME + "0805" + "980601" + HexFormat.of().formatHex(message)))
        .isEqualTo(read(framed(message)));
    assertThat(read(framed(message)))
        .isEqualTo(
            "(-2147483648, -2147483648, -1, 4294967295, 4294967295, -9223372036854775808, -2, 18446744073709551615, 18446744073709551615, -Infinity, 0.1, t, é\", 7, \\x00ff, 1, 0)");
    assertThat(read(FRAME)).isEqualTo("(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, f, , NEW, \\x, 0, null)");
  }

  @Test
  void wellKnownTypesAreSingleValues() throws Exception {
    schema(
        PROTO3
            + """
            import "google/protobuf/timestamp.proto";
            message M { google.protobuf.Timestamp a = 1; .google.protobuf.Timestamp b = 2; google.protobuf.Duration c = 3;
              google.protobuf.Int32Value d = 4; google.protobuf.Struct e = 5;
              confluent.type.Decimal f = 6 [(confluent.field_meta) = { params: [{ key: "scale", value: "2" }] }];
              google.type.Date g = 7; google.type.TimeOfDay h = 8; }
            """);
    columns(SqlType.TIMESTAMP, "a b");
    columns(SqlType.INTERVAL, "c");
    columns(SqlType.INTEGER, "d");
    columns(SqlType.JSONB, "e");
    columns(SqlType.NUMERIC, "f");
    columns(SqlType.DATE, "g");
    columns(SqlType.TEXT, "h");
    ListValue list =
        ListValue.newBuilder()
            .addValues(Value.newBuilder().setNullValue(NullValue.NULL_VALUE))
            .addValues(Value.newBuilder().setBoolValue(false))
            .build();
    byte[] message =
        written(out -> {
          out.writeMessage(1, Timestamp.newBuilder().setSeconds(-1).setNanos(500_000_000).build());
          out.writeMessage(2, Timestamp.newBuilder().setNanos(1_900).build());
          out.writeMessage(3, Duration.newBuilder().setSeconds(-61).setNanos(-250_000_000).build());
          out.writeMessage(4, Int32Value.of(0));
          out.writeMessage(
              5,
              Struct.newBuilder()
                  .putFields("k", Value.newBuilder().setListValue(list).build())
                  .build());
          out.writeByteArray(6, bytes("0a02fb2e1802"));
          out.writeByteArray(7, bytes("08eb0f10011804"));
          out.writeByteArray(8, bytes("080a1814"));
        });
    assertThat(read(framed(message)))
        .isEqualTo(
            "(1969-12-31 23:59:59.5, 1970-01-01 00:00:00.000002, -00:01:01.25, 0, {\"k\": [null, false]}, -12.34, 2027-01-04, 10:00:20)");
    assertThat(read(FRAME)).isEqualTo("(null, null, null, null, null, null, null, null)");
    assertThat(read(FRAME + "0a0a08ffffffffffffffff7f")).contains("a timestamp is out of range");
    readDamaged(message);
  }

  @Test
  void aBadMessageCostsNoOtherOfItsRun() throws Exception {
    schema(
        PROTO3
            + "message M { optional string s = 1; int64 n = 2; google.protobuf.Timestamp t = 3; }");
    columns(SqlType.TEXT, "s");
    columns(SqlType.INTEGER, "n");
    columns(SqlType.TIMESTAMP, "t");
    List<String> expected = new ArrayList<>();
    SimpleRecord[] records = new SimpleRecord[1000];
    for (int i = 0; i < records.length; i++) {
      int n = i;
      String value =
          framed(
              written(out -> {
                if (n % 7 != 6) {
                  out.writeString(1, "x".repeat(n % 150));
                }
                out.writeInt64(2, n % 400 == 399 ? Long.MAX_VALUE : n - 500);
                out.writeMessage(
                    3,
                    Timestamp.newBuilder()
                        .setSeconds(n)
                        .setNanos(n % 90 == 89 ? 1700 : 1000 * n)
                        .build());
              }));
      expected.add(read(value));
      records[i] = new SimpleRecord(1, bytes(value));
    }
    var batch =
        (DefaultRecordBatch) MemoryRecords.withRecords(Compression.NONE, records).firstBatch();
    FetchBudget budget = new FetchBudget(new MemoryPool(2 << 20));
    PartitionBuffer partition = new PartitionBuffer(budget, "log", 0, 0);
    Slicer slicer = new Slicer(budget, decoders::getFirst, new ErrorPolicy(false, Set.of()));
    Received sink = new Received(columns.stream().map(Column::type).toList());
    for (long position = 0; position < records.length; position += slicer.count) {
      var order =
          new Slicer.Order(partition, batch, null, slicer.resting, position, Long.MAX_VALUE, 0);
      slicer.positions.begin(sink);
      slicer.cut(order, 300, Integer.MAX_VALUE);
      slicer.decode(order, LogHoles.NONE, sink);
      slicer.decoder().flush(sink::events);
    }
    expected.removeIf(row -> row.startsWith(REJECTED));
    assertThat(sink.rows).hasSize(998).isEqualTo(expected);
    assertThat(sink.rejections)
        .extracting(each -> each.substring(0, 5))
        .containsExactly("0@399", "0@799");
  }

  @Test
  void listsMapsOneOfsAndRepeatsOfAMessage() throws Exception {
    schema(
        PROTO3
            + """
            message M { repeated sint32 a = 1; map<int32, In> b = 2; In c = 3; oneof either { string d = 4; In e = 5; }
              message In { int32 x = 1; int32 y = 2; } }
            """);
    columns(SqlType.JSONB, "a b c d e");
    byte[] message =
        written(out -> {
          out.writeSInt32(1, -1);
          out.writeByteArray(3, bytes("0801"));
          out.writeByteArray(1, bytes("0406"));
          out.writeByteArray(2, bytes("0805"));
          out.writeByteArray(3, bytes("1002"));
          out.writeByteArray(5, bytes("0809"));
          out.writeString(4, "replaced");
          out.writeByteArray(5, bytes("1003"));
        });
    assertThat(read(framed(message)).replace("\"", ""))
        .isEqualTo("([-1, 2, 3], {5: {x: 0, y: 0}}, {x: 1, y: 2}, null, {x: 0, y: 3})");
    assertThat(read(FRAME)).isEqualTo("([], {}, null, null, null)");
    readDamaged(message);
  }

  @Test
  void aMapThatTheRegistrySpellsAsAListOfEntriesIsAnObject() throws Exception {
    String text =
        """
        package shop;
        message M { repeated .shop.M.AEntry a = 1; repeated Pair b = 2;
          message AEntry { option map_entry = true; LABEL string key = 1; LABEL int32 value = 2; }
          message Pair { option map_entry = false; LABEL string key = 1; LABEL int32 value = 2; } }
        """;
    schema("syntax = \"proto3\"; " + text.replace("LABEL", ""));
    answers.put("/schemas/ids/2", entry(text.replace("LABEL", "optional")));
    columns(SqlType.JSONB, "a b");
    String message = "0a050a01781004" + "0a030a0179" + "12050a01781004";
    for (String frame : List.of(FRAME, "000000000200")) {
      assertThat(read(frame + message).replace("\"", ""))
          .isEqualTo("({x: 4, y: 0}, [{key: x, value: 4}])");
    }
  }

  @Test
  void aDeclaredDefaultMayBeHexadecimalOrOctal() throws Exception {
    schema(
        """
        message M { optional uint64 a = 1 [default = 0xFFFFFFFFFFFFFFFF]; optional int32 b = 2 [default = -010];
          optional int32 c = 3 [default = -0x10]; optional int32 d = 4 [default = 0]; }
        """);
    columns(SqlType.NUMERIC, "a b c d");
    assertThat(read(FRAME)).isEqualTo("(18446744073709551615, -8, -16, 0)");
  }

  @Test
  void theEscapesOfADeclaredDefaultAreBytes() throws Exception {
    String text = "[default = \"\\303\\251é\\u00e9\\\\u00e9\"];";
    schema("message M { optional string a = 1 %s optional bytes b = 2 %1$s }".formatted(text));
    columns(SqlType.TEXT, "a b");
    assertThat(read(FRAME)).isEqualTo("(ééé\\u00e9, \\xc3a9c3a9c3a95c7530306539)");
  }

  @Test
  void ofTwoVersionsOfAnImportTheNewerCounts() throws Exception {
    IntFunction<Object> unit = version -> Map.of("name", "u", "subject", "u", "version", version);
    Object other = Map.of("name", "o", "subject", "o", "version", 1);
    answers.put("/schemas/ids/1", entry(PROTO3 + "message M { U u = 1; }", other, unit.apply(2)));
    answers.put("/subjects/o/versions/1", entry(PROTO3, unit.apply(1)));
    answers.put("/subjects/u/versions/1", entry(PROTO3 + "enum U { EUR = 0; }"));
    answers.put("/subjects/u/versions/2", entry(PROTO3 + "enum U { EUR = 0; NZD = 1; }"));
    columns(SqlType.TEXT, "u");
    assertThat(read(FRAME + "0801")).isEqualTo("(NZD)");
  }

  @Test
  void indexesCountTheMessagesOfTheText() throws Exception {
    String text =
        PROTO3
            + "enum E { Z = 0; } message A { int32 n = 1; } message B { map<string, string> m = 1; message C { int32 n = 2; } }";
    schema(text);
    answers.put("/schemas/guids/00000000-0000-0000-0000-000000000000", entry(text));
    columns(SqlType.INTEGER, "n");
    assertThat(read(FRAME + "08011002")).isEqualTo("(1)");
    assertThat(read(ID + "0200" + "08011002")).isEqualTo("(1)");
    assertThat(read(ID + "040200" + "08011002")).isEqualTo("(2)");
    Header header = new RecordHeader("__value_schema_id", bytes("01" + "00".repeat(16) + "040200"));
    assertThat(read("08011002", header)).isEqualTo("(2)");
    assertThat(read("", header)).isEqualTo("(0)");
    assertThat(read(ID + "0204")).contains("no such message");
    assertThat(read(ID)).contains("message indexes");
  }

  @Test
  void importsAreFollowedAndARenamedFieldKeepsItsColumn() throws Exception {
    String renamed =
        PROTO3 + "import \"m.proto\"; message M { int64 cents = 1; money.Unit unit = 2; }";
    answers.put(
        "/schemas/ids/1",
        entry(renamed, Map.of("name", "m.proto", "subject", "money", "version", 3)));
    answers.put(
        "/subjects/money/versions/3",
        entry("syntax = \"proto3\"; package shop.money; enum Unit { EUR = 0; }"));
    answers.put("/subjects/t-value/versions", List.of(1, 2));
    answers.put(
        "/subjects/t-value/versions/1",
        entry(PROTO3 + "message M { int32 amount = 1; string gone = 3; }"));
    answers.put("/subjects/t-value/versions/2", entry(renamed));
    columns(SqlType.TEXT, "amount unit gone");
    assertThat(read(FRAME + "0805")).isEqualTo("(5, EUR, null)");
  }

  @Test
  void proto2HasRequiredFieldsAndDeclaredDefaults() throws Exception {
    schema(
        "syntax = \"proto2\"; message M { required int32 a = 1; optional int32 b = 2 [default = -7]; optional string c = 3 [default = \"x\"]; optional int32 d = 4; }");
    columns(SqlType.TEXT, "a b c d");
    // The field 9 is a group that the schema lacks.
    assertThat(read(FRAME + "0801" + "4b10054c")).isEqualTo("(1, -7, x, null)");
    assertThat(read(FRAME)).contains("\"a\" is required");
  }

  @Test
  void badMessagesAreRejectedWithTheirCause() throws Exception {
    schema(
        PROTO3
            + "message M { int64 n = 1; string s = 2; repeated M m = 3; int32 %s = 4; }"
                .formatted("x".repeat(2000)));
    answers.put("/schemas/ids/2", Map.of("schema", "\"long\""));
    answers.put("/schemas/ids/3", entry("message M {".repeat(100_000)));
    answers.put("/schemas/ids/4", entry("edition = \"2023\"; message M { int64 n = 1; }"));
    columns(SqlType.INTEGER, "n");
    columns(SqlType.TEXT, "s m");
    assertThat(read(out -> out.writeInt64(1, 1L << 31))).contains("column \"n\"", "out of range");
    assertThat(read(FRAME + "12ffffffff07")).contains("ends early");
    assertThat(read(FRAME + "1201ff")).contains(REJECTED, "UTF");
    assertThat(read(FRAME + "120100")).startsWith(REJECTED);
    assertThat(read(FRAME + "0a00")).contains("\"n\" has the wire type 2");
    assertThat(read(FRAME + "1a00".repeat(100_000))).contains("too large");
    byte[] deep = {};
    for (int i = 0; i < 200; i++) {
      byte[] inner = deep;
      deep = written(out -> out.writeByteArray(3, inner));
    }
    assertThat(read(framed(deep))).contains("too deep");
    assertThat(read("7b7d")).contains("as Protobuf from a registry does");
    assertThat(read("000000000200")).contains("not a Protobuf schema, but of the type AVRO");
    assertThat(read("000000000300")).startsWith(REJECTED + "schema 3");
    assertThat(read("000000000400")).contains(REJECTED, "edition");
    assertThat(read(FRAME + "0801")).isEqualTo("(1, , [])");
  }

  /** All ways have to agree on each damaged copy too. */
  private void readDamaged(byte[] message) throws Exception {
    Random random = new Random(1);
    int rejections = 0;
    for (int i = 0; i < 3000; i++) {
      byte[] copy = message.clone();
      copy[random.nextInt(copy.length)] = (byte) random.nextInt();
      rejections += read(framed(copy)).startsWith(REJECTED) ? 1 : 0;
    }
    assertThat(rejections).isBetween(1, 2999);
  }

  private String read(Writing writing) throws Exception {
    return read(framed(written(writing)));
  }

  private String read(String value, Header... headers) throws Exception {
    if (decoders.isEmpty()) {
      decoders.add(decoder(false));
      decoders.add(decoder(true));
    }
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    DefaultRecord.writeTo(
        new DataOutputStream(log), 0, 0, null, ByteBuffer.wrap(bytes(value)), headers);
    RecordCursor record = new RecordCursor();
    record.bytes = log.toByteArray();
    record.end = record.bytes.length;
    assertThat(record.next()).isTrue();
    String direct = resultOf(decoders.getFirst(), record, false);
    assertThat(resultOf(decoders.getFirst(), record, true))
        .as("in a run: %.200s", value)
        .isEqualTo(direct);
    assertThat(resultOf(decoders.getLast(), record, false))
        .as("by way of JSON: %.200s", value)
        .startsWith(direct.startsWith(REJECTED) ? REJECTED : direct);
    return direct;
  }

  private String resultOf(RecordDecoder decoder, RecordCursor record, boolean asRun)
      throws InterruptedException {
    eagerly().until(() -> decoder.isReadyFor(record));
    assertThat(decoder.spelledBytes(record)).isBetween(0, 33 << 20);
    List<String> results = new ArrayList<>();
    SourceReader.Sink sink =
        new SourceReader.Sink() {
          @Override
          public void events(Batch rows) {
            results.add(
                TextFormat.formatRow(
                    columns.stream().map(Column::type).toList(), rows.columns(), 0));
          }

          @Override
          public void rejected(int partition, long offset, String reason, byte[] payload) {
            results.add(REJECTED + reason);
          }
        };
    RecordRun run = new RecordRun(record);
    run.size = 1;
    run.valueStarts[0] = record.valueStart;
    run.valueEnds[0] = record.valueStart + record.valueLength;
    run.recordEnds[0] = record.at;
    byte[] window = Arrays.copyOf(record.bytes, record.end + Long.BYTES);
    if (asRun
        && decoder instanceof RecordDecoder.OfRuns ofRuns
        && ofRuns.countPlain(window, run) == 1) {
      runs++;
      ofRuns.addAll(0, window, run, false, sink);
    } else {
      decoder.add(0, record, sink);
    }
    decoder.settle(0, record, sink);
    decoder.flush(sink::events);
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  /** A source whose keys may be Protobuf rewrites its records as JSON. */
  private RecordDecoder decoder(boolean hasKey) {
    List<Column> all = new ArrayList<>(columns);
    all.add(new Column("key", SqlType.TEXT));
    Relation.Source source =
        Sources.source(
            all,
            "format=protobuf topic=t key_version=4 %sregistry=http://localhost:%d"
                .formatted(hasKey ? "key_column=key " : "", registry.getAddress().getPort()));
    return new SourceFormat(source, new SourceOptions(source.options()))
        .decoders(
            new WantedColumns(Sources.allColumns(source)),
            new UnfilledNotes(Set.of()),
            new SystemClock())
        .get();
  }

  private void columns(SqlType type, String names) {
    for (String name : names.split(" ", -1)) {
      columns.add(new Column(name, type));
    }
  }

  private void schema(String text) {
    answers.put("/schemas/ids/1", entry(text));
    answers.put("/subjects/t-value/versions/latest", entry(text));
  }

  private static Map<String, Object> entry(String text, Object... references) {
    return Map.of("schemaType", "PROTOBUF", "schema", text, "references", references);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Object answer = answers.get(exchange.getRequestURI().getPath());
      byte[] json = JsonMapper.shared().writeValueAsBytes(answer == null ? Map.of() : answer);
      exchange.sendResponseHeaders(answer == null ? 404 : 200, json.length);
      exchange.getResponseBody().write(json);
    }
  }

  private static byte[] written(Writing writing) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    writing.to(out);
    out.flush();
    return bytes.toByteArray();
  }

  private static String framed(byte[] message) {
    return FRAME + HexFormat.of().formatHex(message);
  }

  private static byte[] bytes(String hex) {
    return HexFormat.of().parseHex(hex);
  }
}
