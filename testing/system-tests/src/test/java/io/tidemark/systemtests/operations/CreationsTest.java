package io.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What becomes of the folders and nodes that are there when a cluster is created. */
@Timeout(180)
class CreationsTest extends SingleNodes {
  @Test
  void aLeftoverNodeIsRefusedUntilItsFolderIsEmptiedAndNoSecretIsReadable() throws Exception {
    Path backup = dir.resolve("backup");
    Process old = start("a", 0, "old", "--create-cluster");
    Process leftover = start("g", 2, "gateway", "--roles=gateway");
    awaitSql(2, "SELECT current_epoch()");
    awaitSql(2, "CREATE TABLE kept (n int)");
    Commands.run(Commands.tidemark("backup", "--gateway=" + port, "--dir=" + backup))
        .checkedOutput();
    old.destroyForcibly().waitFor();

    Path restored = Files.createDirectory(dir.resolve("restored"));
    Files.setPosixFilePermissions(restored, PosixFilePermissions.fromString("rwxr-xr-x"));
    start("a", 0, "restored", "--create-cluster", "--restore=" + backup);
    awaitSql(0, "SELECT current_epoch()");
    awaitSql(0, "INSERT INTO kept VALUES (7)");

    assertThatThrownBy(() -> query(2, "SELECT n FROM kept"))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("57P03"));
    assertThat(dir.resolve("gateway.log")).content().contains("both created with the id shop");
    assertOnlyTheOwnerMayRead(restored);
    assertOnlyTheOwnerMayRead(backup);

    leftover.destroyForcibly().waitFor();
    start("g", 2, "emptied", "--roles=gateway");
    assertThat(awaitSql(2, "SELECT n FROM kept")).isEqualTo("7");
  }

  @Test
  void theOneCommandStartsOnAFolderThatHasNoIdentityYetOrAnyMore() throws Exception {
    Path folder = Files.createDirectory(dir.resolve("a"));
    Files.createFile(folder.resolve("lock"));
    Files.createFile(folder.resolve("identity.new"));
    Process first = start("a", 0, "a", "--create-cluster", "--no-warm-up");
    awaitSql(0, "SELECT current_epoch()");
    awaitSql(0, "CREATE TABLE kept AS SELECT 7 AS n");
    first.destroyForcibly().waitFor();

    Files.delete(folder.resolve("identity"));
    start("a", 0, "a", "--create-cluster", "--no-warm-up");
    assertThat(awaitSql(0, "SELECT n FROM kept")).isEqualTo("7");
  }

  private static void assertOnlyTheOwnerMayRead(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path entry : entries.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(entry)))
            .as(entry.toString())
            .endsWith("------");
      }
    }
  }

  @Override
  String coordinators() {
    return "a=" + (port + 1);
  }
}
