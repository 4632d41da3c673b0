package io.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Follows the manual's steps for nodes that are gone with their addresses. */
@Timeout(180)
class LostCoordinatorsTest extends SingleNodes {
  private int second = 2;
  private int third = 4;

  @Test
  void newNodesWithTheirNamesAndOtherAddressesTakeTheirPlaces() throws Exception {
    start("a", 0, "a", "--create-cluster", "--no-warm-up");
    start("b", second, "b", "--create-cluster", "--no-warm-up");
    start("c", third, "c", "--create-cluster", "--no-warm-up");
    awaitSql(0, "SELECT current_epoch()");
    awaitSql(0, "CREATE TABLE kept (n int); INSERT INTO kept VALUES (7)");
    stopAll();

    second = 6;
    third = 8;
    start("a", 0, "a", "--lost-coordinators=b,c");
    start("b", second, "new-b", "--lost-coordinators=b,c");
    start("c", third, "new-c", "--lost-coordinators=b,c");

    assertThat(awaitSql(second, "SELECT n FROM kept")).isEqualTo("7");
    awaitSql(third, "INSERT INTO kept VALUES (8)");
    assertThat(awaitSql(0, "SELECT sum(n) FROM kept")).isEqualTo("15");
  }

  @Test
  void theOthersStartAgainWithoutACoordinatorAndAWorker() throws Exception {
    String[] creating = {"--create-cluster", "--no-warm-up", "--workers=4"};
    start("a", 0, "a", creating);
    start("b", second, "b", creating);
    start("c", third, "c", creating);
    start("d", 6, "d", "--no-warm-up");
    awaitSql(0, "SELECT current_epoch()");
    awaitSql(0, "CREATE TABLE kept (n int); INSERT INTO kept VALUES (7)");
    stopAll();

    start("a", 0, "a", "--lost-coordinators=c", "--lost-workers=d");
    start("b", second, "b", "--lost-coordinators=c");

    assertThat(awaitSql(second, "SELECT n FROM kept")).isEqualTo("7");
  }

  @Override
  String coordinators() {
    return "a=%d,b=%d,c=%d".formatted(port + 1, port + second + 1, port + third + 1);
  }
}
