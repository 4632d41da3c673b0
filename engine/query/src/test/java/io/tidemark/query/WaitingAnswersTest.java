package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.SqlState;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The answers of shards count from when they arrive, which may be long before they are used. */
class WaitingAnswersTest {
  private static final int MEGABYTE = 1 << 20;

  private final Client client =
      new Client(Database.onHeap(2).create("CREATE TABLE t (id int PRIMARY KEY, s text)"));

  @BeforeEach
  void fill() {
    client.write("INSERT INTO t VALUES (1, repeat('x', %d))".formatted(MEGABYTE));
    client.access.copies = _ -> FakeAccess.Copy.NONE;
    client.access.cache = null;
  }

  @Test
  void answersThatWaitAreChargedAndThoseBeyondTheirShareAreAskedForAgain() {
    client.memory = new QueryMemory(32 * MEGABYTE, 64 * MEGABYTE);
    for (String input : new String[] {"t", "t WHERE id = 1", "t ORDER BY id LIMIT 1"}) {
      try (Cursor cursor = client.open(client.prepare(join(12, input)))) {
        assertThat(cursor.next()).isInstanceOf(Step.Wait.class);
        client.access.deliverAll();

        assertThat(client.memory.usedBytes()).as(input).isBetween(1L * MEGABYTE, 8L * MEGABYTE);
      }
      assertThat(client.memory.usedBytes()).as(input).isZero();
    }
    String sum = "SELECT " + list(12, "(SELECT length(s) + %d FROM t WHERE id = 1)", " + ");
    client.memory = new QueryMemory(24 * MEGABYTE, 64 * MEGABYTE);
    assertThat(client.query(sum)).containsExactly(String.valueOf(12 * MEGABYTE + 66));
    assertThat(client.memory.usedBytes()).isZero();
  }

  @Test
  void aStatementThatWouldNotFitAloneIsNotToldToTryAgain() {
    client.memory = new QueryMemory(8 * MEGABYTE, 16 * MEGABYTE);

    assertThat(Client.failureOf(() -> client.query(join(12, "t"))))
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(client.memory.usedBytes()).isZero();
  }

  @Test
  void aStatementThatOthersLeaveNoRoomMayTryAgain() {
    client.memory = new QueryMemory(8 * MEGABYTE, 16 * MEGABYTE);
    client.memory.resizeBuffers(0, 16 * MEGABYTE - 1000);

    assertThat(Client.failureOf(() -> client.query("SELECT s FROM t")))
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    client.memory.resizeBuffers(16 * MEGABYTE - 1000, 0);
    assertThat(client.query("SELECT s FROM t")).hasSize(1);
  }

  private static String join(int count, String input) {
    return "SELECT %s FROM %s"
        .formatted(
            list(count, "t%d.s", ", "), list(count, "(SELECT s FROM " + input + ") t%d", ", "));
  }

  private static String list(int count, String format, String separator) {
    return IntStream.range(0, count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(separator));
  }
}
