package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.ArchiveRig.assertFails;
import static io.tidemark.systemtests.operations.ParquetRig.duckDb;
import static io.tidemark.systemtests.operations.ParquetRig.source;
import static io.tidemark.systemtests.operations.ParquetRig.totals;
import static io.tidemark.systemtests.operations.ParquetRig.totalsOf;
import static io.tidemark.systemtests.operations.ParquetRig.write;
import static io.tidemark.systemtests.operations.ParquetRig.writeIds;
import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parquet files in folders, as sources and with COPY, on one node. */
@Timeout(600)
class FilesTest {
  @TempDir static Path dir;
  private static LocalCluster cluster;
  private static Connection sql;

  @BeforeAll
  static void start() throws Exception {
    cluster = LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL.withNodes(1));
    sql = cluster.connect(0);
    run(sql, "SET TimeZone = 'UTC'");
    run(sql, "CREATE TABLE typed (%s)".formatted(ParquetRig.COLUMNS));
    run(sql, "INSERT INTO typed VALUES " + ParquetRig.VALUES);
  }

  @AfterAll
  static void stop() throws Exception {
    sql.close();
    cluster.close();
  }

  @Test
  void allOfDuckDbsTypesCodecsAndVersionsGiveTheRowsThatInsertGives() throws Exception {
    Path folder = dir.resolve("types");
    List<String> expected = new ArrayList<>();
    for (String codec : List.of("snappy", "gzip", "zstd", "lz4_raw", "uncompressed")) {
      for (String version : List.of("v1", "v2")) {
        write(
            folder.resolve(codec + version + ".parquet"),
            "FROM (VALUES %s) t(%s)".formatted(ParquetRig.VALUES, ParquetRig.NAMES),
            ", COMPRESSION %s, PARQUET_VERSION %s".formatted(codec, version));
        expected.addAll(Rows.of(sql, "TABLE typed"));
      }
    }
    run(sql, source("typed_files", ParquetRig.COLUMNS, folder));
    run(sql, "CREATE MATERIALIZED VIEW typed_view AS SELECT * FROM typed_files");
    run(sql, "CREATE TABLE typed_copy (%s)".formatted(ParquetRig.COLUMNS));
    run(sql, "COPY typed_copy FROM 'file://%s' WITH (FORMAT parquet)".formatted(folder));

    assertThat(Rows.of(sql, "TABLE typed_view")).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(Rows.of(sql, "TABLE typed_copy")).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void allOfPyArrowsEncodingsGiveTheSameRows() throws Exception {
    Path folder = Path.of(requireNonNull(getClass().getResource("/parquet")).toURI());
    run(
        sql,
        source(
            "arrow",
            "way text, id int, small smallint, large numeric, flag boolean, ratio numeric(6, 2), single double precision,"
                + " price numeric(12, 2), buyer_name text, ts timestamptz, day date, tags bigint[], doc jsonb",
            folder));
    run(sql, "CREATE MATERIALIZED VIEW arrows AS SELECT * FROM arrow");
    String columns = "id, small, large, flag, ratio, single, price, buyer_name, ts, day, tags, doc";

    assertThat(Rows.of(sql, "SELECT DISTINCT count(*) FROM arrows GROUP BY " + columns))
        .containsExactly("6");
    assertThat(run(sql, "SELECT count(*) FROM arrows")).isEqualTo("900");
    assertThat(
            Rows.of(
                sql,
                "SELECT %s FROM arrows WHERE way = 'spark' AND id IN (3, 4, 143, 147)"
                    .formatted(columns)))
        .containsExactly(
            "143|null|null|null|null|null|null|null|null|null|null|null",
            "147|77|18446744073709551468|t|18.38|36.75|98.47|ééé4|1865-03-05 00:00:00.147147+00|1865-03-05|{0,NULL,2}|{\"a\": 147, \"b\": []}",
            "3|null|null|null|null|null|null|null|null|null|null|null",
            "4|-66|18446744073709551611|f|0.50|1|-45.96|4|2021-10-13 00:00:00.004004+00|2021-10-13|{}|{\"a\": 4, \"b\": [{\"c\": \"0\"}]}");
    assertFails(
        sql,
        "COPY typed (id) FROM 'file://%s/_brotli.parquet' (FORMAT parquet)".formatted(folder),
        "55000",
        "_brotli.parquet cannot be read: it is compressed with BROTLI");
  }

  @Test
  void foldersAndDefaultsFillWhatFilesLackAndNewFilesAreFound() throws Exception {
    Path folder = dir.resolve("hive");
    duckDb(
        "COPY (SELECT range AS \"Id\", date '2026-03-01' + (range %% 2)::int AS day, ['a/b c', NULL][range %% 2 + 1] AS shop, MAP {7: [range]} AS m, INTERVAL '14 months 3 days 1.5 seconds' AS i FROM range(4)) TO '%s' (FORMAT parquet, PARTITION_BY (day, shop))"
            .formatted(folder));
    for (String hidden : List.of("_hidden/0.parquet", ".0.parquet", "notes.txt")) {
      Files.createDirectories(folder.resolve(hidden).getParent());
      Files.writeString(folder.resolve(hidden), "no Parquet");
    }
    run(
        sql,
        source(
            "hive",
            "id bigint, day date, shop text, m jsonb, n int DEFAULT 9, i interval",
            folder));
    run(sql, "CREATE MATERIALIZED VIEW shops AS SELECT * FROM hive");
    assertThat(Rows.of(sql, "SELECT * FROM shops WHERE id < 2"))
        .containsExactly(
            "0|2026-03-01|a/b c|{\"7\": [0]}|9|1 year 2 mons 3 days 00:00:01.5",
            "1|2026-03-02|null|{\"7\": [1]}|9|1 year 2 mons 3 days 00:00:01.5");

    writeIds(folder.resolve("0.parquet"), 4, 30_000);
    run(sql, totals("hive_totals", "hive"));
    assertThat(run(sql, "TABLE hive_totals")).isEqualTo(totalsOf(30_000));
    writeIds(folder.resolve("day=2026-03-01/later.parquet"), 30_000, 30_010);
    await(sql, "TABLE hive_totals", totalsOf(30_010));
  }

  @Test
  void aValueThatDoesNotFitBarsTheFirstViewUntilItsRowIsRejectedForAll() throws Exception {
    Path folder = dir.resolve("misfits");
    write(
        folder.resolve("0.parquet"),
        "SELECT range AS id, if(range = 5000, 3000000000, range) AS n, if(range = 7, 'a' || chr(0), 'a') AS t,"
            + " if(range = 8, 'x', '1') AS extra FROM range(6000)",
        "");
    run(sql, source("misfits", "id bigint, n int, t text", folder));
    assertFails(
        sql,
        totals("first_totals", "misfits"),
        "55000",
        "0.parquet has a value that does not fit, in row 8");
    run(sql, "ALTER SOURCE misfits SET (on_error = 'reject')");
    run(sql, totals("first_totals", "misfits"));
    run(sql, "ALTER SOURCE misfits ADD COLUMN extra int DEFAULT 100");
    run(sql, "ALTER SOURCE misfits ALTER COLUMN n TYPE bigint");
    run(
        sql,
        "CREATE MATERIALIZED VIEW extras AS SELECT count(n) || ' ' || sum(extra) FROM misfits");

    assertThat(run(sql, "TABLE first_totals")).isEqualTo("5998 " + (6000 * 5999 / 2 - 5007));
    assertThat(run(sql, "TABLE extras")).isEqualTo("5998 6097");
    assertThat(
            Rows.of(
                sql,
                "SELECT payload, reason FROM tidemark.rejected_events WHERE source = 'misfits'"))
        .hasSize(2)
        .first()
        .asString()
        .startsWith("3000000000|column \"n\"")
        .endsWith("misfits/0.parquet, row 5001)");
    run(sql, "CREATE TABLE narrow (id bigint, n int)");
    assertFails(
        sql,
        "COPY narrow FROM 'file://%s' (FORMAT parquet)".formatted(folder),
        "22003",
        "0.parquet, row 5001");
    assertThat(run(sql, "SELECT count(*) FROM narrow")).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          corrected; true ;                                      ; 30000
          widened  ; true ; ALTER COLUMN n TYPE bigint           ; 30000
          skipped  ; true ; SET (skip_files = 'bad.parquet')     ; 100
          rejected ; true ; SET (on_error = 'reject')            ; 29999
          corrected; false;                                      ; 30000
          widened  ; false; ALTER COLUMN n TYPE bigint           ; 30000
          skipped  ; false; SET (skip_files = 'bad.parquet')     ; 100
          """)
  void aFileWithAValueThatDoesNotFitIsRefusedAndEachAdvisedWayGoesOn(
      String way, boolean isLive, String change, int rows) throws Exception {
    String name = way + "_" + isLive;
    Path folder = dir.resolve(name);
    String query = "SELECT range AS id, if(range = 29999, %d, 1) AS n FROM range(100, 30000)";
    write(folder.resolve("good.parquet"), "SELECT range AS id, 1 AS n FROM range(100)", "");
    run(sql, source(name, "id bigint, n int", folder));
    String view = totals(name + "_totals", name);
    String refusal = "bad.parquet has a value that does not fit, in row 29900";
    if (isLive) {
      run(sql, view);
    }
    write(folder.resolve("bad.parquet"), query.formatted(3_000_000_000L), ", ROW_GROUP_SIZE 4096");
    if (isLive) {
      await(
          sql,
          "SELECT error LIKE '%%%s%%' FROM tidemark.sources WHERE name = '%s'"
              .formatted(refusal, name),
          "t");
      assertThat(run(sql, "TABLE %s_totals".formatted(name))).isEqualTo(totalsOf(100));
    } else {
      assertFails(sql, view, "55000", refusal);
    }

    if (change == null) {
      write(folder.resolve("bad.parquet"), query.formatted(1), "");
    } else {
      run(sql, "ALTER SOURCE %s %s".formatted(name, change));
    }
    if (!isLive) {
      run(sql, view);
    }
    await(sql, "TABLE %s_totals".formatted(name), totalsOf(rows));
  }

  @Test
  void aFileThatChangesOrGoesFailsOnlyTheBackfillsThatNeedIt() throws Exception {
    Path folder = dir.resolve("changing");
    Path small = writeIds(folder.resolve("small.parquet"), 0, 100);
    Path large = writeIds(folder.resolve("large.parquet"), 100, 30_000);
    run(sql, source("changing", "id bigint", folder));
    run(sql, totals("kept", "changing"));

    byte[] bytes = Files.readAllBytes(small);
    Files.delete(small);
    assertFails(sql, totals("again", "changing"), "55000", "small.parquet is missing");
    run(sql, totals("rest WITH (history = 'available')", "changing"));
    assertThat(run(sql, "TABLE rest")).startsWith("29900 ");
    bytes[20] ^= 1;
    Files.write(small, bytes);
    assertFails(sql, totals("again", "changing"), "55000", "small.parquet has changed");
    bytes[20] ^= 1;
    Files.write(small, bytes);

    Path aside = Files.move(large, dir.resolve("aside"));
    writeIds(large, 101, 30_001);
    assertFails(sql, totals("again", "changing"), "55000", "large.parquet has changed");
    writeIds(folder.resolve("new.parquet"), 30_000, 30_001);
    await(sql, "TABLE kept", totalsOf(30_001));
    Files.move(aside, large, StandardCopyOption.REPLACE_EXISTING);
    run(sql, totals("again", "changing"));
    assertThat(run(sql, "TABLE again")).isEqualTo(totalsOf(30_001));
  }

  @Test
  void aLargeFileThatIsWrittenAgainIsNamedAndEachAdvisedWayGoesOn() throws Exception {
    Path folder = dir.resolve("touched");
    writeIds(folder.resolve("small.parquet"), 0, 100);
    Path large = writeIds(folder.resolve("large.parquet"), 100, 30_000);
    run(sql, source("touched", "id bigint", folder));
    run(sql, totals("untouched", "touched"));
    FileTime first = Files.getLastModifiedTime(large);
    String available = totals("partial WITH (history = 'available')", "touched");

    Files.setLastModifiedTime(large, FileTime.fromMillis(0));
    assertFails(sql, available, "55000", "large.parquet has been written again");
    Files.setLastModifiedTime(large, first);
    run(sql, totals("retouched", "touched"));
    assertThat(run(sql, "TABLE retouched")).isEqualTo(totalsOf(30_000));

    Files.setLastModifiedTime(large, FileTime.fromMillis(0));
    run(sql, "ALTER SOURCE touched SET (expired_files = 'large.parquet')");
    run(sql, available);
    assertThat(run(sql, "TABLE partial")).isEqualTo(totalsOf(100));

    run(sql, "ALTER SOURCE touched SET (skip_files = 'large.parquet', expired_files = '')");
    run(sql, "ALTER SOURCE touched SET (skip_files = '')");
    run(sql, totals("untouched", "touched").replace("CREATE", "CREATE OR REPLACE"));
    assertThat(run(sql, "TABLE untouched")).isEqualTo(totalsOf(30_000));
  }

  @Test
  void aSourceSaysThatItHasNoFileAndWaitsForAJobThatHasOnlyFolders() throws Exception {
    Path folder = dir.resolve("awaited");
    Path staging = Files.createDirectories(folder.resolve("_temporary/0"));
    String error =
        "SELECT coalesce(error LIKE '%%%s%%', false) FROM tidemark.sources WHERE name = 'awaited'";
    run(sql, source("awaited", "id bigint", folder));
    run(sql, totals("arrived", "awaited"));
    await(sql, error.formatted("there is no .parquet file"), "t");

    writeIds(folder.resolve("0.parquet"), 0, 100);
    await(sql, error.formatted("_temporary/ shows"), "t");
    Files.delete(staging);
    Files.delete(folder.resolve("_temporary"));
    await(sql, "TABLE arrived", totalsOf(100));
    await(sql, error.formatted(""), "f");
  }

  @Test
  void aDamagedOrForeignFileIsNamedAndCanBeMended() throws Exception {
    Path folder = dir.resolve("damaged");
    run(sql, source("damaged", "id bigint", folder));
    String create = totals("mended", "damaged");
    assertFails(sql, create, "55000", "damaged is missing");
    writeIds(folder.resolve("0.parquet"), 0, 30_000);
    Path bad = Files.writeString(folder.resolve("1.parquet"), "id\n1\n");
    assertFails(
        sql, create, "55000", "1.parquet cannot be read: it does not end as a Parquet file");
    write(bad, "SELECT 1 AS other", "");
    assertFails(sql, create, "55000", "1.parquet has none of the columns");
    damage(writeIds(bad, 30_000, 70_000));
    assertFails(sql, create, "55000", "1.parquet cannot be read");
    writeIds(bad, 30_000, 60_000);
    run(sql, create);
    assertThat(run(sql, "TABLE mended")).isEqualTo(totalsOf(60_000));

    Path whole = writeIds(dir.resolve("whole"), 60_000, 90_000);
    Files.move(damage(Files.copy(whole, dir.resolve("broken"))), folder.resolve("2.parquet"));
    await(sql, "SELECT error LIKE '%2.parquet%' FROM tidemark.sources WHERE name = 'damaged'", "t");
    Files.move(whole, folder.resolve("2.parquet"), StandardCopyOption.REPLACE_EXISTING);
    await(sql, "TABLE mended", totalsOf(90_000));

    Files.writeString(folder.resolve("3.parquet"), "");
    run(sql, "ALTER SOURCE damaged SET (skip_files = '3.parquet')");
    run(sql, totals("skipping", "damaged"));
    assertThat(run(sql, "TABLE skipping")).isEqualTo(totalsOf(90_000));
    Files.writeString(Files.createDirectory(folder.resolve("_delta_log")).resolve("0.json"), "{}");
    assertFails(sql, totals("delta", "damaged"), "55000", "Delta Lake");
  }

  @Test
  void aLiveViewGetsNoRowOfAFileWhoseLastPageIsDamaged() throws Exception {
    Path folder = dir.resolve("torn");
    writeIds(folder.resolve("0.parquet"), 0, 10);
    run(sql, source("torn", "id bigint", folder).replace("'parquet'", "'parquet', partitions = 1"));
    run(sql, totals("untorn", "torn"));
    Path whole = writeIds(dir.resolve("untorn"), 20, 50_000);
    int page =
        Integer.parseInt(
            duckDb(
                "SELECT max(data_page_offset) FROM parquet_metadata('%s') WHERE column_id = 0"
                    .formatted(whole)));
    byte[] bytes = Files.readAllBytes(whole);
    Arrays.fill(bytes, page, page + 26, (byte) -1);
    Files.move(Files.write(dir.resolve("draft"), bytes), folder.resolve("1.parquet"));
    await(sql, "SELECT error LIKE '%1.parquet%' FROM tidemark.sources WHERE name = 'torn'", "t");
    assertThat(run(sql, "TABLE untorn")).isEqualTo(totalsOf(10));

    writeIds(folder.resolve("2.parquet"), 10, 20);
    await(sql, "TABLE untorn", totalsOf(20));
    // Another export of the same rows, with another footer.
    write(folder.resolve("1.parquet"), "SELECT range AS id FROM range(20, 50000)", "");
    run(sql, totals("untorn_again", "torn"));
    assertThat(run(sql, "TABLE untorn")).isEqualTo(totalsOf(50_000));

    run(sql, "ALTER SOURCE torn ADD COLUMN later int");
    write(folder.resolve("3.parquet"), "SELECT 7 AS later", "");
    run(sql, "CREATE MATERIALIZED VIEW laters AS SELECT sum(later) FROM torn");
    assertThat(run(sql, "TABLE laters")).isEqualTo("7");
  }

  @Test
  void aFileThatIsMovedCountsOnceUnlessItsFoldersGiveOtherValues() throws Exception {
    Path folder = dir.resolve("moving");
    writeIds(folder.resolve("new/day=1/small.parquet"), 0, 100);
    writeIds(folder.resolve("new/day=1/large.parquet"), 100, 30_000);
    run(sql, source("moving", "id bigint, day int", folder));
    run(sql, totals("before_move", "moving"));
    Files.move(folder.resolve("new"), folder.resolve("done"));
    run(sql, totals("after_move", "moving"));
    assertThat(run(sql, "TABLE before_move")).isEqualTo(totalsOf(30_000));
    assertThat(run(sql, "TABLE after_move")).isEqualTo(totalsOf(30_000));

    // A move in S3 is a copy, which may get another ETag.
    Path aside = Files.move(folder.resolve("done"), dir.resolve("moved_aside"));
    Path copies = Files.createDirectories(folder.resolve("copies/day=1"));
    for (String name : List.of("small.parquet", "large.parquet")) {
      Files.copy(aside.resolve("day=1").resolve(name), copies.resolve(name));
    }
    assertFails(
        sql, totals("doubtful", "moving"), "55000", "copies/day=1/large.parquet may be a copy of");
    assertThat(run(sql, "TABLE before_move")).isEqualTo(totalsOf(30_000));
    Files.move(folder.resolve("copies"), dir.resolve("copied_aside"));
    Files.move(aside, folder.resolve("done"));
    run(sql, totals("put_back", "moving"));
    assertThat(run(sql, "TABLE put_back")).isEqualTo(totalsOf(30_000));

    // A snapshot of each day, of which the older has expired.
    Files.move(folder.resolve("done/day=1"), folder.resolve("done/day=2"));
    run(sql, totals("second_day WITH (history = 'available')", "moving"));
    assertThat(run(sql, "TABLE before_move")).startsWith("60000 ");
  }

  @Test
  void underAWatermarkNoRowOfSortedFilesIsLateWhateverTheirNames() throws Exception {
    Path folder = dir.resolve("year");
    String year =
        "SELECT range AS id, timestamp '2025-01-01' + to_minutes(10 * range) AS ts, month(ts) AS m FROM range(52560)";
    // One month's folder sorts before an earlier one's, and the last file spans them all.
    duckDb(
        "COPY (%s WHERE id %% 2 = 0) TO '%s' (FORMAT parquet, PARTITION_BY m)"
            .formatted(year, folder));
    write(folder.resolve("odd.parquet"), year + " WHERE id % 2 = 1", ", ROW_GROUP_SIZE 2048");
    run(
        sql,
        source(
                "year",
                "id bigint, ts timestamptz, WATERMARK FOR ts AS ts - INTERVAL '1 hour'",
                folder)
            .replace("'parquet'", "'parquet', partitions = 8"));
    run(sql, totals("in_time WITH (late_events = 'skip')", "year"));
    assertThat(run(sql, "TABLE in_time")).isEqualTo(totalsOf(52_560));
  }

  @Test
  void finishedFilesKeepNoWindowOfAnotherSourceOpen() throws Exception {
    String day = "SELECT timestamp '2025-01-%s' AS ts";
    for (String name : List.of("ended", "recent")) {
      Path folder = dir.resolve(name);
      write(folder.resolve("0.parquet"), day.formatted(name.equals("ended") ? "01" : "05"), "");
      run(
          sql,
          source(name, "ts timestamptz, WATERMARK FOR ts AS ts", folder)
              .replace("'parquet'", "'parquet', partitions = 1"));
    }
    write(dir.resolve("recent/1.parquet"), day.formatted("09"), "");
    String days =
        "CREATE MATERIALIZED VIEW %s AS SELECT date_trunc('day', ts) AS day, count(*) FROM (TABLE recent UNION ALL TABLE ended) e GROUP BY 1 EMIT ON WINDOW CLOSE";
    String closed =
        "SELECT string_agg(extract(day FROM day) || ':' || count, ' ' ORDER BY day) FROM ";
    run(sql, days.formatted("days"));
    assertThat(run(sql, "SELECT count(*) FROM days")).isEqualTo("0");

    // No look need have found this one yet.
    write(dir.resolve("ended/1.parquet"), day.formatted("02"), "");
    run(sql, "ALTER SOURCE ended SET (finished = 'true')");
    await(sql, closed + "days", "1:1 2:1 5:1");

    write(dir.resolve("ended/2.parquet"), day.formatted("03"), "");
    run(sql, days.formatted("days_again"));
    assertThat(run(sql, closed + "days_again")).isEqualTo("1:1 2:1 5:1");
    assertThat(run(sql, closed + "days")).isEqualTo("1:1 2:1 5:1");
    assertThat(run(sql, "SELECT count(*) FROM tidemark.late_events WHERE source = 'ended'"))
        .isEqualTo("1");
  }

  /**
   * Spark 4.1 wrote {@code SELECT date'0001-01-01' d, timestamp'0001-01-01' ts} to it, with {@code
   * datetimeRebaseModeInWrite} and {@code int96RebaseModeInWrite} set to {@code LEGACY}.
   */
  @Test
  void sparksJulianDatesKeepTheirDay() throws Exception {
    Path file = Path.of(requireNonNull(getClass().getResource("/parquet/_julian.parquet")).toURI());
    run(sql, "CREATE TABLE ancient (d date, ts timestamptz)");
    run(sql, "COPY ancient FROM 'file://%s' (FORMAT parquet)".formatted(file));
    assertThat(run(sql, "SELECT d || ' ' || ts FROM ancient"))
        .isEqualTo("0001-01-01 0001-01-01 00:00:00+00");
  }

  /** Arrow stores a duration as a bare count of its unit, and Spark as one of microseconds. */
  @Test
  void aNumberIsNoInterval() throws Exception {
    Path file = write(dir.resolve("waits/0.parquet"), "SELECT 5000000 AS one, [one] AS many", "");
    run(sql, "CREATE TABLE waits (one interval, many interval[])");
    for (String column : List.of("one", "many")) {
      assertFails(
          sql,
          "COPY waits (%s) FROM 'file://%s' (FORMAT parquet)".formatted(column, file),
          "22P02",
          "5000000 is no interval");
    }
  }

  @Test
  void copyReachesAStoreOnlyForThoseWhoMayMakeTheNodesConnect() throws Exception {
    run(sql, "CREATE ROLE clerk; GRANT ALL ON typed TO clerk");
    // The keys are missing, which shows only after the right has been checked.
    String load = "COPY typed FROM 's3://lake/in' (FORMAT parquet)";
    String export = "COPY (SELECT 1) TO 's3://lake/out' (FORMAT parquet)";
    try (Connection other = cluster.connect(0)) {
      run(other, "SET ROLE clerk");
      assertFails(other, load, "42501", "pg_create_source");
      run(sql, "GRANT pg_create_source TO clerk");
      assertFails(other, load, "22023", "access_key_id");
      assertFails(other, export, "42501", "pg_create_sink");
      run(sql, "GRANT pg_create_sink TO clerk");
      assertFails(other, export, "22023", "access_key_id");
    }
  }

  /** Overwrites the header of the first page. */
  private static Path damage(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Arrays.fill(bytes, 4, 30, (byte) -1);
    return Files.write(file, bytes);
  }

  /** Each file is one group, whose columns have one page of 60 MB each. */
  @ParameterizedTest
  @ValueSource(strings = {"snappy", "gzip"})
  void pagesThatTogetherExceedTheMemoryAreReadInParts(String codec) throws Exception {
    Path folder = dir.resolve("wide_" + codec);
    String columns = "a, b, c, d, e, f";
    write(
        folder.resolve("0.parquet"),
        "SELECT id, %s FROM (SELECT range AS id, if(range %% 9 = 0, NULL, range || repeat('x', 112)) AS t FROM range(600000))"
            .formatted(columns.replaceAll("\\w", "t AS $0")),
        ", ROW_GROUP_SIZE 1000000, COMPRESSION " + codec);
    run(sql, source("wide_" + codec, "id bigint, " + columns.replaceAll("\\w", "$0 text"), folder));
    run(
        sql,
        "CREATE MATERIALIZED VIEW sums_%s AS SELECT count(*) || ' ' || sum(id) FROM wide_%1$s WHERE coalesce(starts_with(f, id || 'x'), id %% 9 = 0)"
            .formatted(codec));
    assertThat(run(sql, "TABLE sums_" + codec)).isEqualTo(totalsOf(600_000));
  }

  @Test
  void aSourceAndItsViewCanBeMadeInOneTransaction() throws Exception {
    Path folder = dir.resolve("together");
    writeIds(folder.resolve("0.parquet"), 0, 100);
    run(
        sql,
        "BEGIN; %s; %s; COMMIT"
            .formatted(source("together", "id bigint", folder), totals("both_made", "together")));
    assertThat(run(sql, "TABLE both_made")).isEqualTo(totalsOf(100));

    // The statement is bound before the next file is found, and must not take that off the list.
    try (Connection other = cluster.connect(0)) {
      run(other, "BEGIN; ALTER SOURCE together ADD COLUMN note text");
      writeIds(folder.resolve("2.parquet"), 100, 300);
      run(sql, totals("finder", "together"));
      writeIds(folder.resolve("1.parquet"), 300, 310);
      run(other, "COMMIT");
    }
    run(sql, totals("after_all", "together"));
    assertThat(run(sql, "TABLE after_all")).isEqualTo(totalsOf(310));
    assertThat(run(sql, "TABLE both_made")).isEqualTo(totalsOf(310));
  }

  @Test
  void anExportOpensInDuckDbAndComesBack() throws Exception {
    Path file = dir.resolve("export/typed.parquet");
    String export = "COPY typed TO 'file://%s' WITH (FORMAT parquet)".formatted(file);
    run(sql, export);
    run(sql, "CREATE TABLE back (%s)".formatted(ParquetRig.COLUMNS));
    run(sql, "COPY back FROM 'file://%s' WITH (FORMAT parquet)".formatted(file));

    assertThat(
            duckDb(
                "SELECT count(*) FROM (FROM '%s' INTERSECT VALUES %s)"
                    .formatted(file, ParquetRig.VALUES)))
        .isEqualTo("3");
    assertThat(Rows.of(sql, "TABLE back")).isEqualTo(Rows.of(sql, "TABLE typed"));
    assertFails(sql, export, "55000", "exists already");
    run(
        sql,
        "COPY (SELECT id FROM typed WHERE false) TO 'file://%s/none' (FORMAT parquet)"
            .formatted(dir));
    assertThat(duckDb("SELECT count(id) FROM '%s/none/*.parquet'".formatted(dir))).isEqualTo("0");
  }

  @Test
  void aLargeExportHasSeveralFilesAndOneThatFailsLeavesNone() throws Exception {
    Path folder = dir.resolve("many");
    String export =
        "COPY (SELECT id, md5(id::text) || md5(id || 'x') AS note, %s AS price FROM generate_series(0, 399999) id) TO 'file://"
            + folder
            + "/' WITH (FORMAT parquet)";
    assertFails(
        sql,
        export.formatted("CASE WHEN id < 399999 THEN 0.25 ELSE 0.125 END"),
        "22003",
        "DECIMAL(38, 2)");
    assertThat(folder).isEmptyDirectory();
    run(sql, export.formatted("id * 0.25"));

    assertThat(folder.toFile().list()).contains("_SUCCESS", "part-00001.tidemark.parquet");
    assertThat(
            duckDb(
                "SELECT count(DISTINCT note) || ' ' || sum(price) FROM '%s/*.parquet'"
                    .formatted(folder)))
        .isEqualTo("400000 19999950000.00");
    assertFails(sql, export.formatted("1"), "55000", "is not empty");
    run(sql, "CREATE TABLE prices (id bigint PRIMARY KEY, price numeric, kind text DEFAULT 'x')");
    run(sql, "COPY prices FROM 'file://%s' WITH (FORMAT parquet)".formatted(folder));
    assertThat(run(sql, "SELECT count(kind) || ' ' || sum(price) FROM prices"))
        .isEqualTo("400000 19999950000.00");
  }

  @Test
  void anExportThatIsNotWholeIsNeitherLoadedNorCounted() throws Exception {
    Path lake = dir.resolve("exports");
    String export =
        "COPY (SELECT id FROM generate_series(%d, %d) id) TO 'file://%s/' (FORMAT parquet)";
    String load = "COPY exported FROM 'file://%s' (FORMAT parquet)".formatted(lake);
    run(sql, export.formatted(0, 9, lake.resolve("a")));
    run(sql, export.formatted(10, 19, lake.resolve("b")));
    run(sql, "CREATE TABLE exported (id bigint)");
    run(sql, source("exports", "id bigint", lake));

    Path part = lake.resolve("b/part-00000.tidemark.parquet");
    Path aside = Files.move(part, dir.resolve("lost"));
    String lost = "exports/b/ is not whole: part-00000.tidemark.parquet is missing";
    assertFails(sql, load, "55000", lost);
    assertFails(sql, totals("of_exports", "exports"), "55000", lost);
    Files.move(aside, part);
    run(sql, totals("of_exports", "exports"));

    // As a gateway leaves it that dies before the end.
    run(sql, export.formatted(21, 29, dir.resolve("c")));
    Files.delete(dir.resolve("c/_SUCCESS"));
    Path count = Files.move(dir.resolve("c/_tidemark_parts_1"), dir.resolve("count"));
    Files.move(dir.resolve("c"), lake.resolve("c"));
    writeIds(lake.resolve("other.parquet"), 20, 21);
    assertFails(sql, load, "55000", "exports/c/ is not whole");
    assertFails(sql, totals("more_of_exports", "exports"), "55000", "exports/c/ is not whole");
    await(sql, "TABLE of_exports", totalsOf(21));

    Files.move(count, lake.resolve("c/_tidemark_parts_1"));
    run(sql, totals("more_of_exports", "exports"));
    run(sql, load);
    assertThat(run(sql, "TABLE of_exports")).isEqualTo(totalsOf(30));
    assertThat(run(sql, "SELECT count(*) FROM exported")).isEqualTo("30");
  }

  @Test
  void onlyAdministratorsNameTheNodesFolders() throws Exception {
    run(
        sql,
        "CREATE ROLE loader; GRANT pg_create_source TO loader; GRANT ALL ON typed TO loader; GRANT CREATE ON SCHEMA public TO loader");
    try (Connection other = cluster.connect(0)) {
      run(other, "SET ROLE loader");
      for (String statement :
          List.of(
              source("own", "id bigint", dir),
              "COPY typed FROM 'file://%s' (FORMAT parquet)".formatted(dir),
              "COPY typed TO 'file://%s/own' (FORMAT parquet)".formatted(dir))) {
        assertFails(other, statement, "42501", "the nodes' folders");
      }
    }
  }
}
