package io.tidemark.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Statements of which one step would take many minutes, on a gateway with one event loop. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CostlyStatementsTest extends GatewayFixture {
  /** The gateway's planner threads. */
  private static final int PLANNERS = 2;

  private static final String COSTLY =
      IntStream.range(0, 40)
          .mapToObj("sqrt(9e20000 + g + %d)"::formatted)
          .collect(joining(" + ", "(", " = 1)"));
  private static final String POWERS =
      IntStream.range(125_000, 130_000)
          .mapToObj("power(9::numeric, %d)"::formatted)
          .collect(joining(", ", "(", ")"));
  private static final String SERIES = " FROM generate_series(1, 5000) g";

  static List<String> statements() {
    return List.of(
        "SELECT count(*)" + SERIES + " WHERE " + COSTLY,
        "SELECT g" + SERIES + " WHERE g < 3000 OR " + COSTLY,
        "INSERT INTO notes SELECT g, 'a'" + SERIES + " WHERE " + COSTLY,
        "SUBSCRIBE (SELECT count(*)" + SERIES + " WHERE " + COSTLY + ")",
        "SELECT 9e0 WHERE 1 IN " + POWERS,
        "SELECT 9e0 FROM notes WHERE 1 IN " + POWERS);
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("statements")
  void aCancelEndsTheWork(String sql) throws Exception {
    client.message('Q', sql).send();
    until(() -> threadsThatCompute() > 0);
    client.cancel(client.cancelKey());
    assertThat(client.untilReady()).endsWith("ERROR 57014", "ready I");
  }

  @Test
  void soDoesATimeout() throws IOException {
    client.query("SET statement_timeout = 300");
    assertThat(client.query(statements().getFirst())).endsWith("ERROR 57014", "ready I");
  }

  @AfterEach
  @Timeout(30)
  void nothingRunsOn() throws InterruptedException {
    until(() -> threadsThatCompute() == 0);
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("statements")
  void othersAreServedMeanwhile(String sql) throws Exception {
    List<WireClient> slow = new ArrayList<>();
    for (int i = 0; i < PLANNERS; i++) {
      slow.add(connect());
      slow.getLast().message('Q', sql.replace("9e", (8 - i) + "e")).send();
    }
    until(() -> threadsThatCompute() >= PLANNERS);

    assertThat(client.value("SELECT count(*) + 37 FROM numbers")).isEqualTo("42");
    for (WireClient each : slow) {
      each.close();
    }
  }

  @Test
  void aCostlyQueryThatEndsGivesItsRows() throws IOException {
    assertThat(
            client.value(
                "SELECT sum(g)" + SERIES + " WHERE g % 1000 <> 0 OR sqrt(9e20000 + g) > 0"))
        .isEqualTo("12502500");
  }

  private static long threadsThatCompute() {
    return Thread.getAllStackTraces().values().stream()
        .filter(stack ->
            Arrays.stream(stack)
                .anyMatch(frame -> frame.getClassName().matches(".*(KernelStep|ConstantFolding)")))
        .count();
  }
}
