package io.tidemark.systemtests.limits;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** Gives a class's tests one small cluster, and checks after each that nothing else was harmed. */
@Tag("timed")
abstract class SmallClusterTest {
  static Bystander small;

  @BeforeAll
  static void start(@TempDir Path dir) throws SQLException {
    small = new Bystander(dir.resolve("cluster"));
  }

  @AfterAll
  static void stop() throws SQLException {
    small.close();
  }

  @AfterEach
  void nothingElseIsHarmed(TestInfo test) throws InterruptedException {
    small.assertUnharmed(test.getDisplayName());
  }
}
