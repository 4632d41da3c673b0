package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A look-up by what identifies a view's rows reads one shard, and finds what a scan finds. */
class ViewKeysTest {
  private static final String SCHEMA =
      """
      CREATE TABLE t (id int PRIMARY KEY, k int, u uuid);
      CREATE MATERIALIZED VIEW a AS SELECT k, count(*) AS n FROM t WHERE id % 3 > 0 GROUP BY k;
      CREATE MATERIALIZED VIEW b AS SELECT k, sum(id) AS s FROM t WHERE id % 2 > 0 GROUP BY k;
      CREATE MATERIALIZED VIEW c AS SELECT id::bigint AS k, max(k) AS m FROM t GROUP BY 1;
      CREATE MATERIALIZED VIEW pairs AS SELECT k, id % 2 AS j, count(*) AS n FROM t GROUP BY 1, 2;
      CREATE MATERIALIZED VIEW top AS SELECT m AS k, k AS id
        FROM (SELECT *, row_number() OVER (PARTITION BY m ORDER BY k) AS r FROM c) x WHERE r <= 2;
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT k, n, s FROM a FULL JOIN b USING (k) | k = 3
          SELECT coalesce(b.k, a.k) AS k, n, s FROM a FULL JOIN b ON a.k = b.k | k = 2
          SELECT k, n, s FROM a FULL JOIN b USING (k) | k IS NULL
          SELECT k, n, s, m FROM a FULL JOIN b USING (k) FULL JOIN c USING (k) | k = 20
          SELECT coalesce(a.k, b.k, c.k) AS k, m FROM a FULL JOIN b ON a.k = b.k FULL JOIN c ON c.k = coalesce(a.k, b.k) | k = 3
          SELECT k, m FROM a FULL JOIN b USING (k) LEFT JOIN c USING (k) | k = 3
          SELECT k, j, x.n FROM pairs x FULL JOIN pairs y USING (k, j) | k = 3 AND j = 1
          SELECT coalesce(b.k, a.k) AS k, s FROM a LEFT JOIN b ON a.k = b.k | k = 2
          SELECT coalesce(x.k, y.k) AS k, coalesce(x.j, y.j) AS j FROM pairs x FULL JOIN pairs y ON x.k = y.k AND x.j = y.j | k = 3 AND j = 1
          SELECT coalesce(a.k, b.k) AS k, n, s FROM a FULL JOIN b ON a.k = b.k AND n > s | k = 5
          SELECT k, n FROM a RIGHT JOIN b USING (k) | k = 3
          SELECT b.k, n FROM a JOIN b ON a.k = b.k | k = 5
          SELECT a.k, m FROM a JOIN c ON a.k = c.k | k = 5
          SELECT c.k, n FROM c JOIN a ON a.k = c.m | k = 17
          SELECT c.k, n FROM a JOIN c ON a.k = c.m | k = 17
          SELECT c.k, m, n FROM c JOIN a ON a.k = c.m | m = 5
          SELECT id, k, n FROM t JOIN a USING (k) | k = 5
          SELECT k, m FROM c WHERE m IN (SELECT k FROM a) | m = 5
          SELECT k, m FROM c WHERE NOT EXISTS (SELECT FROM a WHERE a.k = m) | m = 3
          SELECT k, id, n FROM top JOIN a USING (k) | k = 5
          SELECT k, id, n FROM a JOIN top USING (k) | k = 5
          SELECT k, id, n FROM top LEFT JOIN a USING (k) | k = 3
          SELECT top.k, id, m FROM top JOIN c ON c.k = id | id = 5
          SELECT k, id FROM top WHERE NOT EXISTS (SELECT FROM a WHERE a.k = top.k) | k = 3
          SELECT k::text, n FROM a | k = '5'
          SELECT coalesce(k, -1) AS k, n FROM a | k = -1
          SELECT id::bigint, k FROM t | id = 5
          SELECT k, j FROM pairs WHERE n > 0 | k = 3 AND j = 1
          SELECT k, lag(k) OVER (PARTITION BY m ORDER BY k) FROM c | k = 17
          SELECT k, n FROM a UNION ALL SELECT k, m FROM c | k = 5
          SELECT 'a' AS kind, k FROM a UNION ALL SELECT 't', id FROM t UNION ALL SELECT 'none', 5 | k = 5
          SELECT k FROM a UNION SELECT k FROM c | k = 5
          SELECT k::bigint, count(*) FROM t GROUP BY t.k | k = 5
          SELECT k::numeric, count(*) FROM t GROUP BY t.k | k = 10.00
          SELECT k::text, count(*) FROM t GROUP BY t.k | k = '5'
          SELECT k::text, count(*) FROM t GROUP BY t.k | k IS NULL
          SELECT u::text, count(*) FROM t GROUP BY t.u | u = md5('5')::uuid::text
          SELECT k, id::text, count(*) FROM t GROUP BY k, t.id | k = 5 AND id = '17'
          SELECT coalesce(y.k, x.k) AS k, s FROM (SELECT k FROM t GROUP BY k) x LEFT JOIN (SELECT k, sum(id) s FROM t WHERE k > 6 GROUP BY k) y ON x.k = y.k | k = 5
          """)
  void aLookUpReadsOneShard(String view, String condition) {
    Client client = clientOf(view);
    String sql = "SELECT * FROM v WHERE " + condition;
    assertThat(client.query("EXPLAIN " + sql)).singleElement().asString().startsWith("Look up v");
    List<String> rows = client.query(sql);
    assertThat(client.access.pointRequests + client.access.bulkRequests).isOne();
    assertThat(rows)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(direct(client, view, condition));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "k IN ('05', ' 5', '+5', 'x', '', '99999999999', '7')",
        "k = 'x' AND id = '17'",
        "k > '10'",
        "k = '5' AND id > '3'",
        "k = '5' ORDER BY id LIMIT 1",
        "k < '3' ORDER BY k DESC, id DESC LIMIT 2"
      })
  void aKeyThatIsShownAsTextComparesAsText(String condition) {
    String view = "SELECT k::text, id::text, count(*) FROM t GROUP BY t.k, t.id";
    Client client = clientOf(view);
    assertThat(client.query("SELECT * FROM v WHERE " + condition))
        .containsExactlyInAnyOrderElementsOf(direct(client, view, condition));
  }

  private static List<String> direct(Client client, String view, String condition) {
    return client.query("SELECT * FROM (%s) v WHERE %s".formatted(view, condition));
  }

  private static Client clientOf(String view) {
    Client client =
        new Client(
            Database.onHeap(16).create(SCHEMA).create("CREATE MATERIALIZED VIEW v AS " + view));
    client.write(
        "INSERT INTO t SELECT i, nullif(i % 12, 1), md5(i::text)::uuid FROM generate_series(1, 60) i");
    client.write("DELETE FROM t WHERE id > 40");
    client.access.copies = _ -> FakeAccess.Copy.NONE;
    return client;
  }
}
