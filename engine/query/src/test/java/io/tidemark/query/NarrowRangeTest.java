package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Ranges of a view whose single key column has no order. */
class NarrowRangeTest {
  private final Client client =
      new Client(
          Database.onHeap(8)
              .create(
                  """
                  CREATE TABLE sales (item int);
                  CREATE MATERIALIZED VIEW items AS SELECT item, count(*) AS n FROM sales GROUP BY item
                  """));

  @Test
  void aNarrowOneIsLookedUpAndAWideOneScanned() {
    client.write("INSERT INTO sales SELECT nullif(2 * i, 0) FROM generate_series(-10, 9000) i");
    Client.Prepared range =
        client.prepare(
            "SELECT count(*), min(item), max(item) FROM items WHERE item > $1::bigint AND item <= $2::bigint");

    assertThat(client.query(range, "-4", "20")).containsExactly("11|-2|20");
    assertThat(client.query(range, "20", "-4")).containsExactly("0|null|null");
    assertThat(client.query(range, null, "20")).containsExactly("0|null|null");
    assertThat(client.query(range, "4294967290", "4294967300")).containsExactly("0|null|null");
    assertThat(
            client.query(
                "SELECT item FROM items WHERE item BETWEEN 5 AND 900 ORDER BY 1 DESC LIMIT 2"))
        .containsExactly("900", "898");
    assertThat(client.access.bulkRequests).isZero();

    assertThat(client.query(range, Long.toString(Long.MIN_VALUE), Long.toString(Long.MAX_VALUE)))
        .containsExactly("9010|-20|18000");
    assertThat(client.access.bulkRequests).isPositive();
  }
}
