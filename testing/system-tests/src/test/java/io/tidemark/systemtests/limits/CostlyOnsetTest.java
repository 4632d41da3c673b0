package io.tidemark.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class CostlyOnsetTest extends OneSmallNodeTest {
  @Test
  void theFirstEpochOfACostlyViewCommitsWithoutIt() throws SQLException {
    String formula =
        IntStream.range(0, 500)
            .mapToObj("n * (s ~ '[0-9]+[a-f]*[x-z]%d')::int"::formatted)
            .collect(Collectors.joining(",", "greatest(", ")"));
    sql.execute("CREATE MATERIALIZED VIEW cheap AS SELECT count(*) FROM t");
    sql.execute(
        "CREATE MATERIALIZED VIEW dear AS SELECT sum(%s) FROM (SELECT v, count(*) n, max(s) s FROM t GROUP BY v) x"
            .formatted(formula));

    sql.execute(
        "INSERT INTO t SELECT i, i, repeat(md5(i::text), 16) FROM generate_series(1, 1000) i");

    Connection connection = sql.getConnection();
    assertThat(Bystander.run(connection, "TABLE cheap")).isEqualTo("1000");
    assertThat(
            Bystander.run(connection, "SELECT state FROM tidemark.relations WHERE name = 'dear'"))
        .isEqualTo("behind");
  }
}
