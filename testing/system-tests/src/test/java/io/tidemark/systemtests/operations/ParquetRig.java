package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Has DuckDB write and read the tests' files. */
final class ParquetRig {
  /** A row of each type that has a like one in Parquet, and a row of nulls. */
  static final String COLUMNS =
      "id bigint, b boolean, s smallint, i int, r real, d double precision, n numeric(9, 2), m numeric(18, 4),"
          + " w numeric(38, 10), t text, v varchar(5), y bytea, u uuid, day date, tm time, ts timestamp,"
          + " tz timestamptz, j jsonb, a int[], words text[]";

  /** Both engines take it. */
  static final String VALUES =
      """
      (1::bigint, true, (-7)::smallint, 2147483647, 1.5::real, 'NaN'::double precision, -1234567.89::numeric(9, 2),
       99999999999999.9999::numeric(18, 4), '-1234567890123456789012345678.0123456789'::numeric(38, 10), 'zwölf', 'abc', 'raw'::bytea,
       'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid, date '1969-07-20', time '23:59:59.999999', timestamp '1900-01-01 00:00:00.000001',
       timestamptz '2026-03-01 12:00:00+02', '{"k": [1, null]}'::json, ARRAY[1, NULL, 3], ARRAY['a "b"', '']),
      (2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL),
      (3, false, 0::smallint, 0, 0, '-Infinity', 0, 0, 0, '', '', ''::bytea, NULL, date 'infinity', time '00:00', timestamp '-infinity',
       timestamptz 'infinity', '7'::json, ARRAY[]::int[], NULL)
      """;

  static final String NAMES = COLUMNS.replaceAll("\\(.*?\\)", "").replaceAll("(\\w+) [^,]+", "$1");

  private ParquetRig() {}

  static String duckDb(String statement) throws SQLException {
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
      return run(duck, statement);
    }
  }

  /** Writes a file that appears whole. */
  static Path write(Path file, String query, String options) throws IOException, SQLException {
    Path draft = Files.createDirectories(file.getParent()).resolve("_draft");
    duckDb("COPY (%s) TO '%s' (FORMAT parquet %s)".formatted(query, draft, options));
    return Files.move(draft, file, StandardCopyOption.REPLACE_EXISTING);
  }

  /** Writes the ids of a range, with a text that does not compress well. */
  static Path writeIds(Path file, long from, long to) throws IOException, SQLException {
    return write(
        file,
        "SELECT range AS id, md5(range::text) AS note FROM range(%d, %d)".formatted(from, to),
        ", ROW_GROUP_SIZE 10000");
  }

  /** Returns the count and the sum of the ids below a number. */
  static String totalsOf(long end) {
    return end + " " + end * (end - 1) / 2;
  }

  static String source(String name, String columns, Path folder) {
    return "CREATE SOURCE %s (%s) WITH (connector = 'files', url = 'file://%s/', format = 'parquet')"
        .formatted(name, columns, folder);
  }

  static String totals(String view, String source) {
    return "CREATE MATERIALIZED VIEW %s AS SELECT count(*) || ' ' || sum(id) AS t FROM %s"
        .formatted(view, source);
  }
}
