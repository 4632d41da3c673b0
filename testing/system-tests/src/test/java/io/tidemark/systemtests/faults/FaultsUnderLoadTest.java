package io.tidemark.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Tag("timed-under-load")
class FaultsUnderLoadTest {
  @Test
  void everyPromiseIsKept(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    check(
        dir,
        5,
        "--kinds=kill-leader,isolate-leader,pause,old-disk,kill-all",
        "--rate=4000",
        "--keys=2000");
  }

  @Test
  void sinksAndServingNodesKeepThemInTheMiddleOfAnUpgrade(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    Commands.run(Commands.home() + "/testing/next-release/build", dir + "/next").checkedOutput();

    check(
        dir,
        3,
        "--kinds=kill-leader,pause,kill",
        "--rate=1000",
        "--keys=2000",
        "--sinks",
        "--serving=1",
        "--next-release=" + dir.resolve("next"));
  }

  @Test
  void largeWritesAndDdlKeepThem(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    check(dir, 3, "--kinds=kill-leader,pause,isolate", "--rate=1000", "--keys=2000", "--changes");
  }

  @Test
  void viewsThatFallBehindOrCloseKeepThemAndSoDoesARestore(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    check(
        dir,
        2,
        "--kinds=kill-leader,pause",
        "--rate=1000",
        "--keys=2000",
        "--behind",
        "--windows",
        "--restore");
  }

  @Test
  void framesIndexesAndLeaderboardsKeepThemAndSoDoesARestore(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    check(
        dir,
        4,
        "--kinds=kill-leader,kill-all,stutter-and-wipe,narrow-link",
        "--rate=1000",
        "--keys=2000",
        "--ordered",
        "--restore");
  }

  @Test
  void theyAreKeptWhileOneOfFourMachinesHalfWorks(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    check(
        dir,
        4,
        "--kinds=stutter-leader,quarter-cpu,slow-fsync,narrow-links",
        "--nodes=4",
        "--rate=1000",
        "--keys=2000",
        "--ordered",
        "--archive=file://" + dir.resolve("archive"));
  }

  private static void check(Path dir, int faults, String... options) {
    ProcessBuilder check =
        Commands.tidemark(
            "check", "local", "--dir=" + dir.resolve("run"), "--faults=" + faults, "--seed=1");
    check.command().addAll(List.of(options));

    assertThat(Commands.run(check).checkedOutput())
        .contains(faults + " faults")
        .doesNotContain("not tested");
  }
}
