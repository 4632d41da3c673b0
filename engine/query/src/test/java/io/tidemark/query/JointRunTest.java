package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.read.JointRun;
import io.tidemark.query.read.RemoteKeys;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs that are made together give what each gives alone. */
class JointRunTest {
  private final Client client =
      new Client(
          Database.onHeap(8)
              .create(
                  """
                  CREATE TABLE sales (id bigint PRIMARY KEY, item int, shop text, n int);
                  CREATE MATERIALIZED VIEW items AS
                    SELECT item, sum(n) AS sold, max(shop) AS shop FROM sales GROUP BY item HAVING sum(n) % 3 <> 0;
                  CREATE MATERIALIZED VIEW shops AS
                    SELECT shop, item, count(*) AS sales FROM sales GROUP BY shop, item;
                  CREATE MATERIALIZED VIEW shares AS
                    SELECT item, 100 / (max(item) - 7) AS share FROM sales GROUP BY item
                  """));

  JointRunTest() {
    client.write(
        "INSERT INTO sales SELECT i, nullif(i % 30, 29), 's' || i % 4, i FROM generate_series(1, 100) i");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM items WHERE item = $1::int",
        "SELECT sold * 2, shop FROM items WHERE item = $1::bigint + 3000000000 * ($1::bigint % 2)",
        "SELECT item, sold FROM items WHERE item IN ($1::int, 4, $1::int / 2, NULL)",
        "SELECT item, sold FROM items WHERE item = ANY (ARRAY[$1::int, 5, NULL, 5, $1::int + 9])",
        "SELECT sales FROM shops WHERE shop = 's' || $1::int % 3 AND item = $1::int",
        "SELECT n, shop FROM sales WHERE id = $1::int * 3"
      })
  void eachRunGetsItsOwnRows(String sql) {
    assertThat(answeredTogether(sql)).isEqualTo(41);

    client.access.copies =
        shard ->
            shard == 0
                ? FakeAccess.Copy.FAILING
                : shard == 1 ? FakeAccess.Copy.NONE : FakeAccess.Copy.LOCAL;
    assertThat(answeredTogether(sql)).isLessThan(41);
    client.access.copies = shard -> shard % 2 == 0 ? FakeAccess.Copy.NONE : FakeAccess.Copy.LOCAL;
    assertThat(answeredTogether(sql)).isEqualTo(41);
  }

  @Test
  void runsThatMayFailAreLeftToRunAlone() {
    assertThat(answeredTogether("SELECT * FROM shares WHERE item = $1::int")).isZero();
    assertThat(answeredTogether("SELECT * FROM items WHERE item = 10 / $1::int")).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM items WHERE item = $1 AND sold > 5",
        "SELECT * FROM items WHERE item = current_epoch()",
        "SELECT sold + $1 FROM items WHERE item = 1",
        "SELECT * FROM items WHERE item IS NULL",
        "SELECT * FROM shops WHERE shop = $1"
      })
  void otherQueriesRunAlone(String sql) {
    assertThat(client.prepare(sql).query().isJoinable(List.of())).isFalse();
  }

  /** Checks the runs that are answered, and returns how many those are. */
  private int answeredTogether(String sql) {
    Client.Prepared prepared = client.prepare(sql);
    List<SqlType> types = ((Statement.Query) prepared.bound().statement()).plan().types();
    List<String> keys =
        Stream.concat(Stream.of((String) null), IntStream.range(0, 40).mapToObj(Integer::toString))
            .toList();
    List<Run> left = new ArrayList<>();
    for (String key : keys) {
      Vector[] parameters = client.context(prepared.bound(), client.access, key).parameters();
      left.add(new Run(key, parameters, new AtomicReference<>()));
    }
    List<Run> answered = new ArrayList<>();
    for (int pass = 0; pass < 2 && !left.isEmpty(); pass++) {
      prepared
          .query()
          .jointly(joint -> {
            Batch rows = joint.run(client.access, left);
            for (int run = 0, first = 0; run < left.size(); run++) {
              int count = joint.rowCount(run);
              if (count != JointRun.UNANSWERED) {
                assertThat(
                        IntStream.range(first, first + count)
                            .mapToObj(row -> Client.format(types, rows, row)))
                    .containsExactlyInAnyOrderElementsOf(client.query(prepared, left.get(run).key));
                answered.add(left.get(run));
                first += count;
              }
            }
          });
      left.removeIf(run -> run.awaited() == null);
      client.access.deliverAll();
    }
    return answered.size();
  }

  private record Run(String key, Vector[] parameters, AtomicReference<RemoteKeys> remote)
      implements JointRun.Member {
    @Override
    public void await(RemoteKeys asked) {
      remote.set(asked);
    }

    @Override
    public RemoteKeys awaited() {
      return remote.get();
    }
  }
}
