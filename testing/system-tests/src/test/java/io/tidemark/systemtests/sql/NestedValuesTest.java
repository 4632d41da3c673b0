package io.tidemark.systemtests.sql;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.SharedCluster;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Documents and arrays give PostgreSQL's answers on a cluster, in queries and in views. */
@SharedCluster
class NestedValuesTest {
  private static final int STEPS = 10;
  private static final List<String> VIEWS =
      """
      select id, doc, doc::json as raw, tags, doc -> 'buyer' as buyer, doc #>> '{lines,0,sku}' as sku from orders
      select l.sku, sum(l.qty * l.price) as revenue, count(*) as n from orders, jsonb_to_recordset(doc -> 'lines') l (sku text, qty int, price numeric(8, 2)) group by 1
      select id, l.value, l.ordinality from orders left join jsonb_array_elements(doc -> 'lines') with ordinality l on true
      select unnest(tags) as tag, count(*) as n from orders group by 1
      select id, key, value from orders, jsonb_each_text(doc -> 'buyer') where doc @> '{"lines": [{"sku": "a"}]}' or tags && '{x}'
      select id, (select max((l ->> 'qty')::int) from jsonb_array_elements(doc -> 'lines') l) as most from orders
      select a.id, b.id as other from orders a, unnest(a.tags) t join orders b on b.doc -> 'buyer' ->> 'tag' = t
      select doc -> 'buyer' as buyer, count(distinct doc -> 'lines' -> 0 -> 'sku') as kinds from orders group by 1
      """
          .lines()
          .toList();
  private static final List<String> QUERIES =
      """
      select jsonb_agg(doc order by id), json_agg(tags order by id desc)::jsonb, json_agg(id order by id), array_agg(doc -> 'buyer' order by id)::text from orders
      select jsonb_object_agg(id, doc -> 'buyer'), json_object_agg(id, tags order by id), jsonb_agg(distinct doc -> 'buyer') from orders
      select id, unnest(tags) from orders order by id, 2 limit 5
      """
          .lines()
          .toList();

  private static Servers servers;

  @BeforeAll
  static void start(LocalCluster shared) throws IOException {
    servers = Servers.beside(shared);
  }

  @AfterAll
  static void stop() {
    servers.close();
  }

  @Test
  void viewsFollowWrites() throws SQLException {
    Random random = new Random(1);
    try (Connection oracle = servers.postgres().connect();
        Connection gateway = servers.cluster().connect(0)) {
      agree(gateway, oracle, "create table orders (id int primary key, doc jsonb, tags text[])");
      for (int i = 0; i < VIEWS.size(); i++) {
        succeed(gateway, "create materialized view v%d as %s".formatted(i, VIEWS.get(i)));
      }
      for (int step = 0; step < STEPS; step++) {
        for (int id = 3 * step; id < 3 * step + 3; id++) {
          agree(gateway, oracle, "insert into orders values (%d, %s)".formatted(id, order(random)));
        }
        agree(gateway, oracle, "delete from orders where id % 7 = " + random.nextInt(7));
        agree(
            gateway,
            oracle,
            "update orders set doc = doc #- '{lines,0}', tags = tags || 'x'::text where id % 3 = "
                + step % 3);
        for (int i = 0; i < VIEWS.size(); i++) {
          agree(gateway, oracle, VIEWS.get(i));
          assertThat(Answer.of(gateway, "select * from v" + i).sorted())
              .as("the view of %s", VIEWS.get(i))
              .isEqualTo(succeed(oracle, VIEWS.get(i)).sorted());
        }
        QUERIES.forEach(query -> agree(gateway, oracle, query));
      }
      agree(gateway, oracle, "set time zone 'Asia/Kolkata'");
      agree(
          gateway,
          oracle,
          "select jsonb_build_object('at', '2030-01-01Z'::timestamptz + id * interval '1 hour') from orders");
    }
  }

  @Test
  void aRowThatUnnestsHugelyFailsWhileItIsThereAndManyLargeOnesArePaced() throws SQLException {
    try (Connection gateway = servers.cluster().connect(0)) {
      succeed(gateway, "create table wide (id int primary key, note text, items jsonb)");
      succeed(
          gateway,
          "create materialized view lengths as select sum(length(note || item)) as total"
              + " from wide, jsonb_array_elements_text(items) item");
      String row = "(%d, repeat('n', 999), ('[' || repeat('1,', %d) || '1]')::jsonb)";
      succeed(gateway, "insert into wide values " + row.formatted(0, 100_000));
      assertThat(Answer.of(gateway, "select * from lengths"))
          .isInstanceOfSatisfying(
              Answer.Failure.class,
              failure -> assertThat(failure.message()).contains("unnests to more than"));
      succeed(gateway, "delete from wide");
      succeed(
          gateway,
          Stream.iterate(1, id -> id <= 40, id -> id + 1)
              .map(id -> row.formatted(id, 4999))
              .collect(Collectors.joining(", ", "insert into wide values ", "")));
      Answer answer =
          eventually()
              .atMost(Duration.ofSeconds(90))
              .until(() -> Answer.of(gateway, "select * from lengths"), Answer::isFinal);
      assertThat(answer).isEqualTo(succeed(gateway, "select 40 * 5000 * 1000::bigint"));
      assertThat(
              Answer.of(
                  gateway,
                  "select jsonb_array_length(('[' || repeat('1,', 2000000) || '1]')::jsonb)"))
          .isInstanceOfSatisfying(
              Answer.Failure.class,
              failure -> assertThat(failure.message()).contains("at most 500000 values"));
      assertThat(Answer.of(gateway, "select (repeat('[', 100000) || repeat(']', 100000))::jsonb"))
          .isInstanceOfSatisfying(
              Answer.Failure.class, failure -> assertThat(failure.state()).isEqualTo("54001"));
    }
  }

  private static String order(Random random) {
    String lines =
        Stream.generate(() ->
                "{\"sku\": \"%c\", \"qty\": %d, \"price\": %d.50}"
                    .formatted('a' + random.nextInt(3), random.nextInt(5), random.nextInt(20)))
            .limit(random.nextInt(4))
            .collect(Collectors.joining(",", "[", "]"));
    String tags = List.of("null", "'{}'", "'{x,y}'", "'{y,NULL,y}'").get(random.nextInt(4));
    return "'{\"lines\": %s, \"buyer\": {\"tag\": \"%c\", \"id\": %d}}', %s"
        .formatted(lines, 'x' + random.nextInt(3), random.nextInt(3), tags);
  }

  private static void agree(Connection gateway, Connection oracle, String sql) {
    assertThat(Answer.of(gateway, sql).sorted()).as(sql).isEqualTo(succeed(oracle, sql).sorted());
  }

  private static Answer succeed(Connection connection, String sql) {
    Answer answer = Answer.of(connection, sql);
    assertThat(answer).as(sql).isInstanceOf(Answer.Rows.class);
    return answer;
  }
}
