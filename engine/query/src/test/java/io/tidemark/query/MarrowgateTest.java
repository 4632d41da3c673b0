package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.state.ViewError;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MarrowgateTest {
  private static final List<String> QUERIES =
      ParsedStatement.parseAll(Database.example("queries.sql")).stream()
          .map(ParsedStatement::text)
          .toList();
  private static final String PRICE_CHECK = QUERIES.get(0);
  private static final String BASKET_CHECK = QUERIES.get(1);
  private static final String DASHBOARD = QUERIES.get(3);

  private final Database database = Database.onHeap(16);
  private final Client client = new Client(database);

  @BeforeEach
  void sellSomeItems() {
    database.create(Database.example("sources.sql") + Database.example("views.sql"));
    database.ingest(
        "stock_moves", IntStream.range(0, 50).mapToObj("2027-01-01,%d,1,1,100"::formatted));
    database.ingest(
        "orders",
        Stream.of(
            "1,2027-01-01 10:05,7,1,3,placed,2,10.00,DE",
            "2,2027-01-01 11:05,7,1,4,placed,1,5.50,FR",
            "3,2027-01-01 11:06,8,2,3,placed,5,10.00,DE"));
  }

  @Test
  void onlyTheLeaderboardAndTheAuditScan() {
    assertThat(QUERIES.stream().map(sql -> client.prepare(sql).query().scans()))
        .containsExactly(false, false, false, false, true, true);
  }

  @ParameterizedTest
  @EnumSource
  void everyQueryIsRightWhereverTheCopiesAre(FakeAccess.Copy copy) {
    client.access.copies = _ -> copy;
    assertThat(client.query(PRICE_CHECK, "3")).containsExactly("93|0");
    assertThat(client.query(BASKET_CHECK, "{3,4,4,NULL,9,999}"))
        .containsExactlyInAnyOrder("3|93", "4|99", "9|100");
    assertThat(client.query(QUERIES.get(2), "7")).containsExactly("15");
    assertThat(client.query(DASHBOARD, "1"))
        .containsExactly(
            "2027-01-01 11:00:00+00|1|5.50|25.50", "2027-01-01 10:00:00+00|1|20.00|25.50");
    assertThat(client.access.bulkRequests).isZero();
    assertThat(client.access.pointRequests == 0).isEqualTo(copy == FakeAccess.Copy.LOCAL);
    assertThat(client.query(QUERIES.get(4))).containsExactly("2|50.00", "1|25.50");
    assertThat(client.query(QUERIES.get(5))).containsExactly(database.epoch() + "|8|8|8");
  }

  @Test
  void aPreparedQueryKeepsNothingOfItsLastRun() {
    Client.Prepared dashboard = client.prepare(DASHBOARD);
    try (Cursor abandoned = client.open(dashboard, "1")) {
      abandoned.next();
      assertThat(client.query(dashboard, "2")).hasSize(1);
    }
    assertThat(client.query(dashboard, "404")).isEmpty();
    assertThat(client.query(dashboard, (String) null)).isEmpty();
    assertThat(client.query(dashboard, "2"))
        .containsExactly("2027-01-01 11:00:00+00|1|50.00|50.00");
  }

  @Test
  void keysAreLookedUpWhateverTheirNumericType() {
    for (SqlType type : List.of(SqlType.SMALLINT, SqlType.INTEGER, SqlType.NUMERIC)) {
      client.declaredTypes = List.of(type);
      assertThat(client.query(PRICE_CHECK, "3")).containsExactly("93|0");
      assertThat(client.query(DASHBOARD, "2")).hasSize(1);
      client.declaredTypes = List.of(SqlType.arrayOf(type));
      assertThat(client.query(BASKET_CHECK, "{4}")).containsExactly("4|99");
    }
    assertThat(client.query("SELECT item_id FROM item_stock WHERE item_id IN (3.00, 4.5, 1e30)"))
        .containsExactly("3");
    assertThat(client.query("SELECT item_id FROM item_stock WHERE 3 = item_id OR item_id = 3"))
        .containsExactly("3");
    assertThat(client.access.bulkRequests).isZero();
  }

  @Test
  void aSmallSideLooksItsKeysUpInTheOther() {
    assertThat(
            client.query(
                "SELECT sold FROM item_stock JOIN (VALUES (3), (3), (NULL)) v(id) ON id = item_id"))
        .containsExactly("7", "7");
    assertThat(
            client.query(
                "SELECT sold FROM item_stock WHERE item_id IN (SELECT orders + 2 FROM seller_revenue WHERE seller_id = 1)"))
        .containsExactly("1");
    assertThat(client.access.bulkRequests).isZero();
    assertThat(
            client.query(
                "SELECT sum(units) FROM seller_revenue JOIN top_sellers USING (seller_id)"))
        .containsExactly("8");
    assertThat(client.access.bulkRequests).isZero();
  }

  @Test
  void aFailedViewFailsItsReadersAndThoseOfItsDependents() {
    RelationId failed = database.relation("seller_revenue").id();
    client.errors =
        List.of(new ViewError(failed, SqlState.DIVISION_BY_ZERO, "division by zero", "(1)", 1));
    assertThat(Client.failureOf(() -> client.query(DASHBOARD, "1")))
        .isEqualTo(SqlState.DIVISION_BY_ZERO);
    assertThat(Client.failureOf(() -> client.query("SELECT * FROM top_sellers")))
        .isEqualTo(SqlState.DIVISION_BY_ZERO);
    assertThat(client.query(PRICE_CHECK, "3")).hasSize(1);
  }

  @Test
  void anUnreachableShardIsAnErrorAndNeverAMissingRow() {
    client.access.copies = _ -> FakeAccess.Copy.NONE;
    client.access.outage = new SqlException(SqlState.CANNOT_CONNECT_NOW, "recovering");
    assertThat(Client.failureOf(() -> client.query(PRICE_CHECK, "3")))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    assertThat(Client.failureOf(() -> client.query(QUERIES.get(5))))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  @Test
  void systemTablesAndTheEpochsTimeComeFromTheContext() {
    assertThat(client.query("SELECT count(*), now() FROM tidemark.nodes"))
        .containsExactly("1|2027-01-15 08:00:00+00");
    assertThat(
            client.query(
                "SELECT count(*) FROM item_stock WHERE updated_at < now() AND item_id < current_epoch()"))
        .containsExactly(Long.toString(database.epoch()));
  }
}
