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
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No row of a folder counts twice in silence, whatever becomes of its files. */
@Timeout(600)
class RewrittenFilesTest {
  @TempDir static Path dir;
  private static LocalCluster cluster;
  private static Connection sql;

  @BeforeAll
  static void start() throws Exception {
    cluster =
        LocalCluster.start(
            dir.resolve("cluster"), LocalCluster.Options.SMALL.withNodes(1), Map.of("LC_ALL", "C"));
    sql = cluster.connect(0);
  }

  @AfterAll
  static void stop() throws Exception {
    sql.close();
    cluster.close();
  }

  @Test
  void aRewriteThatComesAfterTheDeletesIsRefusedWhileOtherFilesGoOn() throws Exception {
    Path folder = begin("deleted");
    Path first = Files.move(folder.resolve("old/0.parquet"), dir.resolve("first"));
    look("deleted");
    writeIds(folder.resolve("merged.parquet"), 0, 200);
    writeIds(folder.resolve("next.parquet"), 200, 300);
    assertRefused("deleted", "merged.parquet may have rows of file://" + folder + "/old/0.parquet");
    await(sql, "TABLE deleted_totals", totalsOf(300));
    Files.move(first, folder.resolve("old/0.parquet"));
    assertRefused("deleted", "merged.parquet may have rows of");
    Files.move(folder.resolve("old/0.parquet"), folder.resolve("restored.parquet"));
    assertRefused("deleted", "merged.parquet may have rows of");

    run(sql, "ALTER SOURCE deleted SET (skip_files = 'merged.parquet')");
    assertBothCount("deleted", 300);
  }

  @Test
  void aRewriteThatHasBeenCountedMarksTheViewsOnceAnOriginalGoes() throws Exception {
    Path folder = begin("merged");
    run(sql, "CREATE MATERIALIZED VIEW merged_rows AS SELECT id FROM merged");
    run(sql, "CREATE MATERIALIZED VIEW above AS SELECT count(*) FROM merged_rows");
    writeIds(folder.resolve("all.parquet"), 0, 201);
    look("merged");
    Files.delete(folder.resolve("old/0.parquet"));
    Files.delete(folder.resolve("old/1.parquet"));
    // It starts after the look, and so needs no mark.
    run(sql, totals("remaining WITH (history = 'available')", "merged"));
    assertThat(run(sql, "TABLE remaining")).isEqualTo(totalsOf(201));
    assertFails(sql, "TABLE merged_totals", "55000", "all.parquet may have brought its rows");
    assertFails(sql, "TABLE above", "55000", "old/0.parquet has been deleted");

    run(sql, "ALTER SOURCE merged SET (skip_files = 'old/*')");
    rebuild("merged");
    run(sql, "CREATE OR REPLACE MATERIALIZED VIEW merged_rows AS SELECT id FROM merged");
    assertBothCount("merged", 201);
    assertThat(run(sql, "TABLE above")).isEqualTo("201");
  }

  @Test
  void aRewriteUnderAnOldNameIsNotCountedAndARewriteOfThatIsRefused() throws Exception {
    Path folder = begin("overwritten");
    writeIds(folder.resolve("old/0.parquet"), 0, 200);
    Files.delete(folder.resolve("old/1.parquet"));
    assertRefused("overwritten", "old/0.parquet has changed, and may still have rows");
    Files.move(folder.resolve("old/0.parquet"), folder.resolve("all.parquet"));
    assertRefused("overwritten", "all.parquet may have rows of");
    assertThat(run(sql, "TABLE overwritten_totals")).isEqualTo(totalsOf(200));
    run(sql, "ALTER SOURCE overwritten SET (skip_files = 'old/*')");
    assertFails(sql, "TABLE overwritten_totals", "55000", "which its source now skips");
    rebuild("overwritten");
    assertBothCount("overwritten", 200);
  }

  @Test
  void otherRowsUnderAListedNameAreANewFile() throws Exception {
    Path folder = begin("reused");
    Path today = writeIds(folder.resolve("today.parquet"), 200, 200);
    look("reused");
    writeIds(today, 200, 300);
    assertBothCount("reused", 300);

    Files.move(today, folder.resolve("yesterday.parquet"));
    writeIds(today, 300, 400);
    assertBothCount("reused", 400);

    writeIds(today, 400, 500);
    look("reused");
    assertThat(run(sql, "TABLE reused_totals")).isEqualTo(totalsOf(500));

    run(sql, "ALTER SOURCE reused SET (expired_files = '*')");
    writeIds(today, 400, 600);
    assertRefused("reused", "today.parquet has changed, and may still have rows");
    assertThat(run(sql, "TABLE reused_totals")).isEqualTo(totalsOf(500));
  }

  @Test
  void aFileWithTheContentsOfOneThatHasExpiredIsNoMove() throws Exception {
    Path folder = begin("recurring");
    run(sql, "ALTER SOURCE recurring SET (expired_files = '*')");
    Files.delete(folder.resolve("old/0.parquet"));
    look("recurring");
    writeIds(folder.resolve("later.parquet"), 0, 100);
    assertRefused("recurring", "old/0.parquet, which has been deleted or changed");
    run(sql, "ALTER SOURCE recurring SET (distinct_files = 'later.parquet')");
    look("recurring");
    assertThat(run(sql, "TABLE recurring_totals")).startsWith("300 ");
  }

  @Test
  void aCopyIsRefusedUntilItsOriginalGoesOrTheUserWantsBoth() throws Exception {
    Path folder = begin("copied");
    Files.copy(
        folder.resolve("old/0.parquet"),
        folder.resolve("moved.parquet"),
        StandardCopyOption.COPY_ATTRIBUTES);
    assertRefused("copied", "moved.parquet may be a copy of");
    Files.delete(folder.resolve("old/0.parquet"));
    assertBothCount("copied", 200);

    Files.copy(folder.resolve("moved.parquet"), folder.resolve("twin.parquet"));
    run(sql, source("unread", "id bigint", folder));
    assertRefused("unread", "twin.parquet may be a copy of");
    run(sql, "ALTER SOURCE copied SET (distinct_files = 'twin.parquet')");
    look("copied");
    assertThat(run(sql, "TABLE copied_totals")).startsWith("300 ");
  }

  @Test
  void filesThatExpireNeedAWordOnlyIfNeitherValuesNorFoldersTellThemApart() throws Exception {
    Path folder = dir.resolve("expiring");
    for (int day = 1; day <= 2; day++) {
      write(folder.resolve("day=d%d/0.parquet".formatted(day)), "SELECT 7 AS id", "");
    }
    run(sql, source("by_day", "id bigint, day text", folder));
    run(sql, totals("by_day_totals", "by_day"));
    write(folder.resolve("day=d1/1.parquet"), "FROM (VALUES (5), (6)) t(id)", "");
    look("by_day");
    Files.delete(folder.resolve("day=d2/0.parquet"));
    look("by_day");
    assertThat(run(sql, "TABLE by_day_totals")).isEqualTo("4 25");

    write(folder.resolve("day=d2/1.parquet"), "FROM (VALUES (4), (8)) t(id)", "");
    assertRefused("by_day", "day=d2/1.parquet may have rows of");
    run(sql, "ALTER SOURCE by_day SET (expired_files = '*')");
    write(folder.resolve("day=d2/2.parquet"), "SELECT 5 AS id", "");
    look("by_day");
    Files.delete(folder.resolve("day=d2/1.parquet"));
    look("by_day");
    assertThat(run(sql, "TABLE by_day_totals")).isEqualTo("7 42");
  }

  @Test
  void liveViewsAndBackfillsAgreeOnAFileThatIsSkippedAndThenWanted() throws Exception {
    Path folder = begin("skipping");
    // It is listed, and the live view has passed its offsets without it.
    run(sql, "ALTER SOURCE skipping PAUSE");
    writeIds(folder.resolve("late.parquet"), 200, 300);
    look("skipping");
    run(sql, "ALTER SOURCE skipping SET (skip_files = 'late.parquet')");
    look("skipping");
    run(sql, "ALTER SOURCE skipping RESUME");
    assertFails(sql, "TABLE skipping_totals", "55000", "late.parquet, which its source now skips");
    rebuild("skipping");
    assertBothCount("skipping", 200);
    run(sql, "ALTER SOURCE skipping SET (skip_files = '')");
    assertBothCount("skipping", 300);

    run(sql, "ALTER SOURCE skipping SET (skip_files = 'late.parquet', expired_files = '*')");
    look("skipping");
    run(sql, "ALTER MATERIALIZED VIEW skipping_totals ACCEPT STATE");
    assertThat(run(sql, "TABLE skipping_totals")).isEqualTo(totalsOf(300));
    run(sql, "ALTER SOURCE skipping SET (skip_files = '')");
    look("skipping");
    assertFails(sql, "TABLE skipping_totals", "55000", "may have them again");
    rebuild("skipping");
    assertBothCount("skipping", 300);
  }

  @Test
  void aPageWithoutAChecksumIsHeldToItsFooter() throws Exception {
    Path folder = begin("rotten");
    Path draft =
        write(
            dir.resolve("rotten.parquet"),
            "SELECT range AS id FROM range(200, 300)",
            ", COMPRESSION uncompressed");
    int end =
        Integer.parseInt(
            duckDb(
                "SELECT data_page_offset + total_compressed_size FROM parquet_metadata('%s')"
                    .formatted(draft)));
    byte[] bytes = Files.readAllBytes(draft);
    bytes[end - 4] ^= 1;
    Files.move(Files.write(draft, bytes), folder.resolve("2.parquet"));
    assertRefused("rotten", "2.parquet cannot be read: it is damaged, since column id has a value");
    assertThat(run(sql, "TABLE rotten_totals")).isEqualTo(totalsOf(200));
  }

  @Test
  void aViewThatWasBuiltWithoutAFileCannotStandInForOneThatHasIt() throws Exception {
    Path folder = begin("lacking");
    Path aside = Files.move(folder.resolve("old/0.parquet"), dir.resolve("lacked"));
    run(sql, "BEGIN");
    run(sql, totals("partial WITH (history = 'available')", "lacking"));
    run(sql, "CREATE TABLE beside_partial (n int)");
    run(sql, "COMMIT");
    String through = "CREATE OR REPLACE MATERIALIZED VIEW lacking_totals AS TABLE partial";
    assertFails(sql, through, "55000", "\"partial\" lacks a part of the history");

    // Its next versions owe only what it has, whether they keep its state or not.
    run(
        sql,
        "CREATE OR REPLACE MATERIALIZED VIEW partial AS SELECT '' || max(id) AS t FROM lacking");
    run(
        sql,
        "CREATE OR REPLACE MATERIALIZED VIEW partial AS SELECT max(id) || '!' AS t FROM lacking");
    assertThat(run(sql, "TABLE partial")).isEqualTo("199!");
    Files.move(aside, folder.resolve("old/0.parquet"));
    assertFails(sql, through, "55000", "\"partial\" lacks a part of the history");
    assertThat(run(sql, "TABLE lacking_totals")).isEqualTo(totalsOf(200));

    run(sql, totals("partial", "lacking").replace("CREATE", "CREATE OR REPLACE"));
    run(sql, through);
    assertThat(run(sql, "TABLE lacking_totals")).isEqualTo(totalsOf(200));
  }

  @Test
  void availableHistoryLeavesOutNoFileThatIsStillListed() throws Exception {
    Path folder = dir.resolve("unsound");
    Path file = writeIds(folder.resolve("0.parquet"), 0, 30_000);
    run(sql, source("unsound", "id bigint", folder));
    run(sql, totals("sound", "unsound"));

    byte[] intact = Files.readAllBytes(file);
    FileTime written = Files.getLastModifiedTime(file);
    byte[] damaged = intact.clone();
    Arrays.fill(damaged, 4, 40, (byte) -1);
    Files.setLastModifiedTime(Files.write(file, damaged), written);
    assertRefused("unsound", "0.parquet cannot be read");
    run(sql, source("unsound_first", "id bigint", folder));
    assertRefused("unsound_first", "0.parquet cannot be read");
    Files.setLastModifiedTime(Files.write(file, intact), written);

    Path aside = Files.move(folder, dir.resolve("unmounted"));
    assertRefused("unsound", "not mounted");
    Files.createDirectory(folder);
    assertRefused("unsound", "name them in the option expired_files");
    run(sql, "ALTER SOURCE unsound SET (expired_files = '*')");
    run(
        sql,
        "CREATE MATERIALIZED VIEW emptied WITH (history = 'available') AS SELECT count(*) FROM unsound");
    assertThat(run(sql, "TABLE emptied")).isEqualTo("0");
    Files.move(aside, folder, StandardCopyOption.REPLACE_EXISTING);
    run(sql, totals("mounted WITH (history = 'available')", "unsound"));
    assertThat(run(sql, "TABLE mounted")).isEqualTo(totalsOf(30_000));
  }

  @ParameterizedTest
  @CsvSource({
    "dated, fees-01.parquet, fees-02.parquet, ''",
    "foldered, mon/fees.parquet, tue/fees.parquet, ''",
    "declared, mon/fees.parquet, tue/fees.parquet, *"
  })
  void theNextDaysFileIsNoMoveThoughItHasTheSameContents(
      String source, String first, String next, String expired) throws Exception {
    Path folder = dir.resolve(source);
    Path old = writeIds(folder.resolve(first), 0, 100);
    run(sql, source(source, "id bigint", folder));
    run(sql, "ALTER SOURCE %s SET (expired_files = '%s')".formatted(source, expired));
    run(sql, totals(source + "_totals", source));
    writeIds(folder.resolve(next), 0, 100);
    Files.delete(old);
    assertRefused(source, "if its rows are to count too, name it in distinct_files");

    run(sql, "ALTER SOURCE %s SET (distinct_files = '%s')".formatted(source, next));
    look(source);
    assertThat(run(sql, "TABLE %s_totals".formatted(source))).startsWith("200 ");
  }

  @ParameterizedTest
  @CsvSource({"whole, 1, true", "split, 3, true", "early, 1, false", "early_split, 2, false"})
  void aCompactionIsRefusedWhileItsInputsAreStillThere(String source, int parts, boolean hasView)
      throws Exception {
    Path folder = dir.resolve(source);
    for (int part = 0; part < 4; part++) {
      writeIds(
          folder.resolve("old/%d.parquet".formatted(part)), part * 10_000L, (part + 1) * 10_000L);
    }
    run(sql, source(source, "id bigint, note text", folder));
    if (hasView) {
      run(sql, totals(source + "_totals", source));
    }
    for (int part = 0; part < parts; part++) {
      write(
          folder.resolve("merged/%d.parquet".formatted(part)),
          "FROM '%s/old/*.parquet' WHERE id %% %d = %d ORDER BY note"
              .formatted(folder, parts, part),
          ", COMPRESSION zstd");
    }
    assertRefused(source, "merged/0.parquet has just the rows of other files");
    if (hasView) {
      assertThat(run(sql, "TABLE %s_totals".formatted(source))).isEqualTo(totalsOf(40_000));
    }

    run(
        sql,
        "ALTER SOURCE %s SET (skip_files = '%s/*')"
            .formatted(source, parts > 1 ? "merged" : "old"));
    rebuild(source);
    assertBothCount(source, 40_000);
  }

  @Test
  void filesThatOnlyOverlapAreReadAndACompactionOfAFewAmongThemIsNot() throws Exception {
    Path folder = dir.resolve("mixed");
    String part = "SELECT range AS id, range %% 7 AS shop FROM range(3000) WHERE range %% 30 = %d";
    for (int number = 0; number < 29; number++) {
      write(folder.resolve(number + ".parquet"), part.formatted(number == 1 ? 29 : number), "");
    }
    run(sql, source("mixed", "id bigint", folder));
    run(sql, totals("mixed_totals", "mixed"));
    run(sql, source("narrow", "shop bigint", folder));
    run(sql, "CREATE MATERIALIZED VIEW shops AS SELECT count(*) FROM narrow");
    write(folder.resolve("late.parquet"), part.formatted(1), "");
    assertBothCount("mixed", 3000);
    await(sql, "TABLE shops", "3000");

    write(folder.resolve("both.parquet"), part.formatted(3) + " OR range % 30 = 8", "");
    assertRefused("mixed", "both.parquet has just the rows of other files");
    run(sql, "ALTER SOURCE mixed SET (distinct_files = 'both.parquet')");
    look("mixed");
    assertThat(run(sql, "TABLE mixed_totals")).startsWith("3200 ");
  }

  @ParameterizedTest
  @CsvSource({
    "dealt_widely, 60, 12, 60000, true",
    "recompressed, 1, 1, 200, false",
    "dealt_anew, 2, 2, 200, false",
    "large, 4, 2, 1200000, false"
  })
  void aCompactionOfAnyShapeIsRefusedUntilAllOfOneSideIsSkipped(
      String source, int inputs, int outputs, int ids, boolean hasView) throws Exception {
    Path folder = dir.resolve(source);
    String part = "SELECT range AS id FROM range(%d) WHERE %s = %d";
    for (int i = 0; i < inputs; i++) {
      write(
          folder.resolve("old/%d.parquet".formatted(i)),
          part.formatted(ids, "range // " + ids / inputs, i),
          "");
    }
    if (hasView) {
      run(sql, source(source, "id bigint", folder));
      run(sql, totals(source + "_totals", source));
    }
    for (int i = 0; i < outputs; i++) {
      write(
          folder.resolve("new/%d.parquet".formatted(i)),
          part.formatted(ids, "hash(range) % " + outputs, i),
          ", COMPRESSION zstd");
    }
    if (!hasView) {
      run(sql, source(source, "id bigint", folder));
    }
    assertRefused(source, "has just the rows of other files");
    if (hasView) {
      assertThat(run(sql, "TABLE %s_totals".formatted(source))).isEqualTo(totalsOf(ids));
    }
    if (inputs > 1) {
      run(sql, "ALTER SOURCE %s SET (skip_files = 'old/0.parquet')".formatted(source));
      assertRefused(source, "has just the rows of other files");
    }

    run(sql, "ALTER SOURCE %s SET (skip_files = 'old/*')".formatted(source));
    rebuild(source);
    assertBothCount(source, ids);
  }

  @Test
  void aCompactionStaysRefusedAfterItsInputsHaveExpired() throws Exception {
    Path folder = begin("outlived");
    run(sql, "ALTER SOURCE outlived SET (expired_files = '*')");
    writeIds(folder.resolve("merged.parquet"), 0, 200);
    assertRefused("outlived", "merged.parquet has just the rows");
    Files.delete(folder.resolve("old/0.parquet"));
    Files.delete(folder.resolve("old/1.parquet"));
    // The leader forgets what it has found, as in a restart.
    run(sql, "ALTER SOURCE outlived ADD COLUMN more int");
    assertRefused("outlived", "merged.parquet has just the rows");
    assertThat(run(sql, "TABLE outlived_totals")).isEqualTo(totalsOf(200));

    run(sql, "ALTER SOURCE outlived SET (skip_files = 'old/*')");
    rebuild("outlived");
    assertBothCount("outlived", 200);
  }

  @Test
  void fieldsThatTheSourceDoesNotDeclareTellRowsApartIfAllFilesHaveThem() throws Exception {
    Path folder = dir.resolve("undeclared");
    String orders = "SELECT range AS order_id, 1 + range %% 3 AS id FROM range(%d, %d)";
    write(folder.resolve("0.parquet"), orders.formatted(0, 3), "");
    run(sql, source("undeclared", "id bigint", folder));
    run(sql, totals("undeclared_totals", "undeclared"));
    write(folder.resolve("1.parquet"), orders.formatted(3, 4), "");
    write(folder.resolve("2.parquet"), orders.formatted(4, 40), "");
    look("undeclared");
    assertThat(run(sql, "TABLE undeclared_totals")).isEqualTo("40 79");

    write(
        folder.resolve("merged.parquet"),
        "SELECT 'job' AS writer, id, order_id::int AS order_id FROM (%s)"
            .formatted(orders.formatted(0, 4)),
        "");
    assertRefused("undeclared", "merged.parquet has just the rows");
  }

  @Test
  void noFileTakesThePlaceOfOthersWhoseWatermarkMakesItsRowsLate() throws Exception {
    Path folder = dir.resolve("timed");
    String hours =
        "SELECT range AS id, to_timestamp(range * 60) AS ts FROM range(%d * 60, %d * 60)";
    for (int hour = 0; hour < 3; hour++) {
      write(folder.resolve("old%d.parquet".formatted(hour)), hours.formatted(hour, hour + 1), "");
    }
    String columns = "id bigint, ts timestamptz, WATERMARK FOR ts AS ts - INTERVAL '1 minute'";
    String view =
        "CREATE OR REPLACE MATERIALIZED VIEW %1$s_rows WITH (late_events = 'skip') AS SELECT count(*) FROM %1$s";
    run(sql, source("timed", columns, folder));
    run(sql, view.formatted("timed"));
    write(folder.resolve("merged.parquet"), hours.formatted(0, 2), "");
    assertRefused("timed", "skip no old file");
    run(sql, "ALTER SOURCE timed SET (skip_files = 'merged.parquet')");
    run(sql, view.formatted("timed"));
    assertThat(run(sql, "TABLE timed_rows")).isEqualTo("180");

    run(sql, "ALTER SOURCE timed SET (skip_files = 'old0.parquet, old1.parquet')");
    assertFails(sql, view.formatted("timed"), "55000", "its rows would be late");
    Files.delete(folder.resolve("old0.parquet"));
    Files.delete(folder.resolve("old1.parquet"));
    run(sql, source("retimed", columns, folder));
    run(sql, view.formatted("retimed"));
    assertThat(run(sql, "TABLE retimed_rows")).isEqualTo("180");

    run(sql, "ALTER SOURCE timed SET (distinct_files = 'merged.parquet')");
    run(sql, totals("timed_totals", "timed"));
    assertThat(run(sql, "TABLE timed_totals")).isEqualTo(totalsOf(180));
  }

  @Test
  void anAddedColumnIsWidenedForTheFileThatIsRefusedForIt() throws Exception {
    Path folder = dir.resolve("outgrown");
    write(folder.resolve("0.parquet"), "SELECT 1 AS n, 5 AS id", "");
    run(sql, source("outgrown", "n int", folder));
    run(sql, "ALTER SOURCE outgrown ADD COLUMN id int");
    run(sql, totals("outgrown_totals", "outgrown"));
    write(folder.resolve("1.parquet"), "SELECT 2 AS n, 5000000000 AS id", "");
    assertRefused("outgrown", "widen the column");

    run(sql, "ALTER SOURCE outgrown ALTER COLUMN id TYPE bigint");
    await(sql, "TABLE outgrown_totals", "2 5000000005");
  }

  @Test
  void noSkippedRowIsServedOnceTheStatementHasReturned() throws Exception {
    Path folder = begin("prompt");
    // No look can succeed.
    Path aside = Files.move(folder, dir.resolve("prompt_aside"));
    run(sql, "ALTER SOURCE prompt SET (skip_files = 'old/1.parquet')");
    assertFails(sql, "TABLE prompt_totals", "55000", "which its source now skips");

    Files.move(aside, folder);
    rebuild("prompt");
    assertBothCount("prompt", 100);
  }

  @Test
  void oldAndNewViewsAgreeAfterAColumnIsWidened() throws Exception {
    Path folder = dir.resolve("widened");
    write(
        folder.resolve("0.parquet"),
        "FROM (VALUES (5, 'ab '), (5000000000, 'ab     ')) t(cents, code)",
        "");
    run(sql, source("widened", "code varchar(3)", folder));
    String view =
        "CREATE MATERIALIZED VIEW %s AS SELECT code || '|' || sum(cents) FROM widened GROUP BY code";
    run(sql, "CREATE MATERIALIZED VIEW widened_count AS SELECT count(*) FROM widened");
    run(sql, "ALTER SOURCE widened ADD COLUMN cents integer");
    run(sql, view.formatted("narrowly"));
    run(sql, "ALTER SOURCE widened ALTER COLUMN cents TYPE bigint");
    run(sql, "ALTER SOURCE widened ALTER COLUMN code TYPE varchar(30)");
    run(sql, view.formatted("widely"));

    assertThat(run(sql, "TABLE narrowly")).isEqualTo("ab |5000000005");
    assertThat(run(sql, "TABLE widely")).isEqualTo("ab |5000000005");
  }

  @Test
  void foldersOfUuidsAndOfNullTellFilesApartToo() throws Exception {
    Path folder = dir.resolve("tenants");
    Path last = folder;
    for (Object tenant : List.of("__HIVE_DEFAULT_PARTITION__", new UUID(0, 1), new UUID(0, 2))) {
      last = writeIds(folder.resolve("tenant=%s/0.parquet".formatted(tenant)), 0, 10);
    }
    run(sql, source("tenants", "id bigint, tenant uuid", folder));
    run(sql, totals("tenants_totals", "tenants"));
    Files.delete(last);
    look("tenants");
    assertThat(run(sql, "TABLE tenants_totals")).startsWith("30 ");
  }

  @ParameterizedTest
  @CsvSource({"few, 10, 1", "many, 200, 64"})
  void theScatteredRejectionsOfASkippedFileBarNoBackfill(String source, int ids, int partitions)
      throws Exception {
    Path folder = dir.resolve(source);
    String rows =
        "SELECT CASE WHEN range %% 4 < 2 THEN (range // 4 * 2 + range %% 4)::text ELSE 'n/a' END AS id FROM range(%d, %d)";
    write(folder.resolve("0.parquet"), rows.formatted(0, 2 * ids - 1), "");
    write(folder.resolve("1.parquet"), rows.formatted(2 * ids - 1, 4 * ids), "");
    run(
        sql,
        source(source, "id integer", folder)
            .replace("'parquet'", "'parquet', on_error = 'reject', partitions = " + partitions));
    run(sql, totals(source + "_totals", source));
    run(sql, "ALTER SOURCE %s SET (skip_files = '1.parquet')".formatted(source));

    // Its rejections are joined with the others while the backfill runs.
    write(folder.resolve("2.parquet"), rows.formatted(2 * ids, 6 * ids), "");
    rebuild(source);
    assertBothCount(source, 3 * ids);
  }

  @Test
  void aFolderMayHaveAnUmlautOnNodesWithoutALocale() throws Exception {
    Path folder = dir.resolve("cities");
    run(
        sql,
        "COPY (SELECT 1 AS id) TO 'file://%s/city=München/' (FORMAT parquet)".formatted(folder));
    run(sql, source("cities", "id bigint, city text", folder));
    run(sql, "CREATE MATERIALIZED VIEW named AS SELECT DISTINCT city FROM cities");

    assertThat(run(sql, "TABLE named")).isEqualTo("München");
  }

  /** Makes a source of two files, and its view. */
  private static Path begin(String source) throws Exception {
    Path folder = dir.resolve(source);
    writeIds(folder.resolve("old/0.parquet"), 0, 100);
    writeIds(folder.resolve("old/1.parquet"), 100, 200);
    run(sql, source(source, "id bigint", folder));
    run(sql, totals(source + "_totals", source));
    return folder;
  }

  /** A new view has its source look at once, and returns when all that it found is counted. */
  private static void look(String source) throws Exception {
    run(sql, totals("looking WITH (history = 'available')", source));
    run(sql, "DROP MATERIALIZED VIEW looking");
  }

  private static void rebuild(String source) throws Exception {
    run(sql, totals(source + "_totals", source).replace("CREATE", "CREATE OR REPLACE"));
  }

  private static void assertRefused(String source, String message) {
    assertFails(sql, totals("refused WITH (history = 'available')", source), "55000", message);
  }

  private static void assertBothCount(String source, int ids) throws Exception {
    run(sql, totals("backfilled", source));
    assertThat(run(sql, "TABLE backfilled")).isEqualTo(totalsOf(ids));
    assertThat(run(sql, "TABLE %s_totals".formatted(source))).isEqualTo(totalsOf(ids));
    run(sql, "DROP MATERIALIZED VIEW backfilled");
  }
}
