package io.tidemark.connectors.avro;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.TextFormat;
import java.io.ByteArrayOutputStream;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each annotated type gives the value that its producer meant, or a rejection. */
class LogicalTypesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          long   | timestamp-millis                        | 1709288100123        | TIMESTAMPTZ | 2024-03-01 10:15:00.123+00
          long   | timestamp-millis                        | 1709288100123        | BIGINT      | 1709288100123
          long   | timestamp-micros                        | 1709288100123456     | NUMERIC     | 1709288100123456
          long   | timestamp-millis                        | 1709288100123        | TEXT        | 2024-03-01T10:15:00.123Z
          long   | timestamp-millis                        | 1709288100123        | DATE        | 2024-03-01
          long   | timestamp-millis                        | -62135769600000      | TIMESTAMPTZ | 0001-12-30 00:00:00+00 BC
          long   | timestamp-millis                        | -62198755200000      | TIMESTAMP   | 0002-01-01 00:00:00 BC
          long   | timestamp-millis                        | 253402300800000      | TIMESTAMPTZ | 10000-01-01 00:00:00+00
          long   | timestamp-millis                        | 9223372036854775807  | TIMESTAMPTZ | rejected: 292278994-08-17
          long   | timestamp-millis                        | 1709288100123        | INTERVAL    | rejected: type interval
          long   | timestamp-nanos                         | -1000                | TIMESTAMPTZ | 1969-12-31 23:59:59.999999+00
          long   | local-timestamp-micros                  | 1709288100000000     | TIMESTAMPTZ | 2024-03-01 10:15:00+00
          long   | io.debezium.time.Timestamp              | 1709288100123        | TIMESTAMP   | 2024-03-01 10:15:00.123
          long   | io.debezium.time.MicroTimestamp         | 1709288100123456     | TIMESTAMP   | 2024-03-01 10:15:00.123456
          long   | io.debezium.time.NanoTimestamp          | 1709288100123456000  | TIMESTAMP   | 2024-03-01 10:15:00.123456
          long   | io.debezium.time.MicroTimestamp         | 9223372036825200000  | TEXT        | infinity
          long   | org.apache.kafka.connect.data.Timestamp | 1709288100123        | TIMESTAMPTZ | 2024-03-01 10:15:00.123+00
          int    | date                                    | 19783                | INTEGER     | 19783
          int    | date                                    | -719164              | DATE        | 0001-12-30 BC
          int    | io.debezium.time.Date                   | 19783                | DATE        | 2024-03-01
          int    | org.apache.kafka.connect.data.Date      | 19783                | TIMESTAMP   | 2024-03-01 00:00:00
          int    | time-millis                             | 36900000             | TEXT        | 10:15:00
          int    | org.apache.kafka.connect.data.Time      | 36900250             | INTERVAL    | 10:15:00.25
          int    | io.debezium.time.Time                   | 86400000             | TEXT        | 24:00:00
          long   | io.debezium.time.MicroTime              | -3020399000001       | INTERVAL    | -838:59:59.000001
          long   | io.debezium.time.NanoTime               | 36900000000001       | TEXT        | 10:15:00.000000001
          long   | io.debezium.time.MicroDuration          | 5400000000           | INTERVAL    | 01:30:00
          long   | io.debezium.time.MicroDuration          | -500000              | INTERVAL    | -00:00:00.5
          long   | io.debezium.time.MicroDuration          | 5400000000           | BIGINT      | 5400000000
          double | io.debezium.time.MicroDuration          | 5400000000           | INTERVAL    | 01:30:00
          long   | io.debezium.time.NanoDuration           | 5400000000000        | INTERVAL    | 01:30:00
          long   | com.example.Ticks                       | 54                   | INTERVAL    | rejected: com.example.Ticks
          long   | com.example.Ticks                       | 54                   | BIGINT      | 54
          string | io.debezium.time.Interval               | P1Y2M3DT4H5M6.78S    | INTERVAL    | 1 year 2 mons 3 days 04:05:06.78
          string | io.debezium.time.ZonedTimestamp         | 2024-03-01T10:15:00Z | TIMESTAMPTZ | 2024-03-01 10:15:00+00
          string | io.debezium.time.IsoDate                | 2024-03-01Z          | DATE        | 2024-03-01
          bytes  | org.apache.kafka.connect.data.Decimal   | fb1e                 | NUMERIC     | -12.50
          bytes  | decimal                                 | 04e2                 | NUMERIC     | 12.50
          bytes  | decimal                                 | 04e2                 | BYTEA       | \\x04e2
          bytes  | big-decimal                             | 0404e206             | NUMERIC     | 1.250
          bytes  | io.debezium.data.Bits                   | 0501                 | TEXT        | 0100000101
          bytes  | io.debezium.data.Bits                   | 0501                 | INTEGER     | 261
          fixed  | duration                                | 0e00000002000000dc050000 | INTERVAL | 1 year 2 mons 2 days 00:00:01.5
          """)
  void valueSuitsItsColumn(
      String stored, String name, String value, SqlType.Kind kind, String expected)
      throws Exception {
    String annotation =
        name.contains(".")
            ? "\"connect.name\": \"%s\", \"connect.parameters\": {\"scale\": \"2\", \"length\": \"10\"}"
            : "\"logicalType\": \"%s\", \"scale\": 2";
    Schema schema =
        new Schema.Parser()
            .parse(
                """
                {"type": "record", "name": "r", "fields": [{"name": "V", "type": ["null",
                  {"type": "%s", "name": "f", "size": 12, %s}]}]}
                """
                    .formatted(stored, annotation.formatted(name)));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Encoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
    out.writeIndex(1);
    switch (stored) {
      case "string" -> out.writeString(value);
      case "double" -> out.writeDouble(Double.parseDouble(value));
      case "bytes" -> out.writeBytes(HexFormat.of().parseHex(value));
      case "fixed" -> out.writeFixed(HexFormat.of().parseHex(value));
      default -> out.writeLong(Long.parseLong(value));
    }

    SqlType type = SqlType.of(kind);
    List<Column> columns = List.of(new Column("v", type));
    AvroToJson text = new AvroToJson(columns);
    text.add(schema, bytes.toByteArray(), 0, bytes.size(), null);
    JsonDecoder rows = new JsonDecoder(columns, BitSet.valueOf(new long[] {1}));
    String rejection = rows.add(text.bytes(), 0, text.size());

    if (expected.startsWith("rejected: ")) {
      assertThat(rejection).contains(expected.substring("rejected: ".length()));
    } else {
      assertThat(rejection).isNull();
      assertThat(TextFormat.format(type, rows.column(0), 0)).isEqualTo(expected);
    }
  }
}
