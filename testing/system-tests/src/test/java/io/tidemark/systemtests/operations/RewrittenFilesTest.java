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
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No row of a folder counts twice in silence, whatever becomes of its files. */
@Timeout(600)
class RewrittenFilesTest {
  @TempDir static Path dir;
  private static LocalCluster cluster;
  private static Connection sql;

  @BeforeAll
  static void start() throws Exception {
    cluster = LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL.withNodes(1));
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
    writeIds(folder.resolve("all.parquet"), 0, 200);
    look("merged");
    Files.delete(folder.resolve("old/0.parquet"));
    Files.delete(folder.resolve("old/1.parquet"));
    // It starts after the look, and so needs no mark.
    run(sql, totals("remaining WITH (history = 'available')", "merged"));
    assertThat(run(sql, "TABLE remaining")).isEqualTo(totalsOf(200));
    assertFails(sql, "TABLE merged_totals", "55000", "all.parquet may have brought its rows");
    assertFails(sql, "TABLE above", "55000", "old/0.parquet has been deleted");

    run(sql, "ALTER SOURCE merged SET (skip_files = 'old/*')");
    rebuild("merged");
    run(sql, "CREATE OR REPLACE MATERIALIZED VIEW merged_rows AS SELECT id FROM merged");
    assertBothCount("merged", 200);
    assertThat(run(sql, "TABLE above")).isEqualTo("200");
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
    look("overwritten");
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
    Files.copy(folder.resolve("old/0.parquet"), folder.resolve("moved.parquet"));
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
