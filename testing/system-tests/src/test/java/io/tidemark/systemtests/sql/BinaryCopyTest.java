package io.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.SharedCluster;
import io.tidemark.testkit.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Binary COPY writes PostgreSQL's bytes, and makes of any bytes what PostgreSQL does. */
@SharedCluster
class BinaryCopyTest {
  private static final String HEADER = "5047434f50590aff0d0a00" + "00000000" + "00000000";

  private static Servers servers;
  private static Connection ours;
  private static Connection theirs;

  @BeforeAll
  static void start(LocalCluster cluster) throws Exception {
    servers = Servers.beside(cluster);
    ours = cluster.connect(0);
    theirs = servers.postgres().connect();
    Answer.of(ours, "SET TIME ZONE 'UTC'");
  }

  @AfterAll
  static void stop() throws SQLException {
    ours.close();
    theirs.close();
    servers.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true | bool
          -7::int2 | int2
          7 | int
          7 | int8
          1.5::real | real
          'NaN'::float8 | float8
          12345.678 | numeric
          12345.678 | numeric(7, 2)
          12345.678 | numeric(6, 2)
          'NaN'::numeric | numeric(6, 2)
          ARRAY[1.005, NULL] | numeric(4, 2)[]
          'größe' | text
          'größe' | varchar(4)
          'ab' | char(4)
          '\\xff00'::bytea | bytea
          '\\xff'::bytea | text
          '\\x6100'::bytea | text
          '{"b": 1, "a": [2]}'::jsonb | jsonb
          '{"b": 1' | json
          'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid | uuid
          '1999-01-08'::date | date
          '04:05:06.789'::time | time(1)
          '2026-01-08 04:05:06.789'::timestamp | timestamp(1)
          'infinity'::timestamptz | timestamptz
          '1 year 2 days 3 s'::interval | interval
          ARRAY['a', NULL] | text[]
          """)
  void aValueIsWrittenAndStoredAsByPostgres(String value, String type) throws Exception {
    String query = "SELECT %s AS v FROM generate_series(1, 2)".formatted(value);
    byte[] data = written(theirs, query);
    assertThat(written(ours, query)).isEqualTo(data);
    String ourResult = loaded(ours, type, data, 3);
    String theirResult = loaded(theirs, type, data, 3);
    // PostgreSQL calls a value that is too short a fault of the protocol.
    assertThat(ourResult).isEqualTo(theirResult.replace("08P01", "22P03"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "310a",
        HEADER,
        HEADER + "ffff",
        HEADER + "0001ffffffff",
        HEADER + "00010000000400000007",
        HEADER + "000100000004000000",
        HEADER + "0001000000050000000700",
        HEADER + "0001fffffffe",
        HEADER + "0002ffffffffffffffff",
        HEADER + "ffff0001ffffffff",
        "5047434f50590aff0d0a00" + "00000001" + "00000002abcd" + "0001ffffffffffff",
        "5047434f50590aff0d0a00" + "00010000" + "00000000ffff",
        "5047434f50590aff0d0a00" + "00000000" + "ffffffffffff"
      })
  void oddDataIsTakenOrRefusedAsByPostgres(String hex) throws Exception {
    byte[] data = HexFormat.of().parseHex(hex);
    assertThat(loaded(ours, "int", data, 1)).isEqualTo(loaded(theirs, "int", data, 1));
  }

  @Test
  void anyNumberOfRowsComesBackUpToALimitOfSize() throws Exception {
    for (String query :
        List.of(
            "SELECT 'a' WHERE false",
            "SELECT repeat('x', n % 90) FROM generate_series(1, 5000) n",
            "SELECT repeat('x', 900000)")) {
      byte[] data = written(ours, query);
      assertThat(data).isEqualTo(written(theirs, query));
      assertThat(loaded(ours, "text", data, 8000)).isEqualTo(loaded(theirs, "text", data, 8000));
    }
    assertThat(loaded(ours, "text", HexFormat.of().parseHex(HEADER + "00017fffffff"), 99))
        .startsWith("54000");
  }

  private static byte[] written(Connection server, String query) throws SQLException, IOException {
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    server
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (%s) TO STDOUT (FORMAT binary)".formatted(query), data);
    return data.toByteArray();
  }

  /** Returns the error, if any, and what the table then holds. */
  private static String loaded(Connection server, String type, byte[] data, int chunkBytes) {
    Answer.of(
        server, "DROP TABLE IF EXISTS t; CREATE TABLE t (d int DEFAULT 5, v %s)".formatted(type));
    String outcome;
    try {
      CopyIn copy =
          server.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t (v) FROM STDIN BINARY");
      for (int at = 0; at < data.length; at += chunkBytes) {
        byte[] chunk = Arrays.copyOfRange(data, at, Math.min(data.length, at + chunkBytes));
        copy.writeToCopy(chunk, 0, chunk.length);
      }
      outcome = "rows: " + copy.endCopy();
    } catch (SQLException e) {
      outcome = e.getSQLState();
    }
    return outcome + " " + Answer.of(server, "SELECT d, v::text FROM t").sorted();
  }
}
