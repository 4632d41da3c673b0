package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.sql.ParsedStatement;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Small reads cost by the workers that they ask and the rows that they need. */
class DashboardsTest {
  private static final List<String> QUERIES =
      ParsedStatement.parseAll(Database.example("dashboard-queries.sql")).stream()
          .map(ParsedStatement::text)
          .toList();
  private static final String COUNTRY_BOARD = QUERIES.get(1);
  private static final String MARKET_CHART = QUERIES.get(3);
  private static final String STOREFRONT = QUERIES.get(4);
  private static final String SELLER_PAGE = QUERIES.get(7);

  private final Database database =
      Database.onHeap(64)
          .create(
              Database.example("sources.sql")
                  + Database.example("views.sql")
                  + Database.example("dashboards.sql"));
  private final Client client = new Client(database);

  DashboardsTest() {
    // Seller n sells n units at 1.00 in each of 20 countries, n minutes after midnight.
    database.ingest(
        "orders",
        IntStream.range(0, 12_000)
            .mapToObj(i ->
                "%d,%s,1,%d,1,placed,%3$d,1.00,C%02d"
                    .formatted(
                        i,
                        LocalDateTime.of(2027, 1, 1, 0, 0).plusMinutes(1 + i / 20),
                        1 + i / 20,
                        i % 20)));
    database.ingest(
        "stock_moves", IntStream.range(0, 50).mapToObj("2027-01-01,1,1,%d,2"::formatted));
  }

  @ParameterizedTest
  @EnumSource
  void everyQueryIsRightAndNoneScans(FakeAccess.Copy copy) {
    client.access.copies = _ -> copy;
    assertThat(client.query(QUERIES.get(0))).containsExactly("12000|3606000.00");
    assertThat(client.query(COUNTRY_BOARD))
        .hasSize(10)
        .startsWith("C00|180300.00", "C01|180300.00");
    assertThat(client.query(QUERIES.get(2), "C07", "2027-01-01 09:58:01"))
        .containsExactly("2027-01-01 09:59:00+00|599.00", "2027-01-01 10:00:00+00|600.00");
    assertThat(client.query(MARKET_CHART, "2027-01-01 09:59"))
        .containsExactly("2027-01-01 09:59:00+00|11980.00", "2027-01-01 10:00:00+00|12000.00");
    assertThat(client.query(STOREFRONT, "store-600")).hasSize(10).endsWith("C09|600.00|0.3328");
    assertThat(client.query(QUERIES.get(5), "{store-1,store-2,store-2,none,NULL}"))
        .containsExactlyInAnyOrder("store-1|20.00", "store-2|40.00");
    assertThat(client.query(QUERIES.get(6))).containsExactly("50|100|1");
    assertThat(client.query(SELLER_PAGE, "2000"))
        .isEqualTo(IntStream.range(0, 20).mapToObj(i -> (99 - i) + "|" + 20 * (99 - i)).toList());
    assertThat(client.access.bulkRequests).isZero();
    assertThat(client.access.pointRequests == 0).isEqualTo(copy == FakeAccess.Copy.LOCAL);
  }

  @Test
  void aSmallTableCostsOneRequestForEachWorkerInEachEpoch() {
    client.access.copies = _ -> FakeAccess.Copy.NONE;
    client.query(COUNTRY_BOARD);
    assertThat(client.query("SELECT count(*) FROM country_sales WHERE country > $1", "C17"))
        .containsExactly("2");
    assertThat(client.access.pointRequests).isEqualTo(3);

    database.ingest("orders", Stream.of("1,2027-01-01,1,1,1,placed,1,1.00,C19"));
    assertThat(client.query(COUNTRY_BOARD)).startsWith("C19|180301.00");
    assertThat(client.access.pointRequests).isEqualTo(6);
  }

  @Test
  void aResultIsSharedOnlyForEqualParametersAndEqualRows() {
    Client.Prepared page = client.prepare(SELLER_PAGE);
    assertThat(client.query(page, "40")).containsExactly("1|20");
    try (Cursor same = client.open(page, "40");
        Cursor other = client.open(page, "41")) {
      assertThat(same.shared().rows().size()).isOne();
      assertThat(other.shared()).isNull();
    }
    assertThat(client.query(page, "41")).containsExactly("2|40", "1|20");
    database.ingest("orders", Stream.of("1,2027-01-01,1,1,1,placed,1,1.00,C19"));
    assertThat(client.query(page, "40")).containsExactly("1|21");
  }

  @Test
  void aResultOutlivesItsEpochOnlyIfItDoesNotDependOnThat() {
    client.access.unchangedSince = database.epoch();
    Client.Prepared board = client.prepare(COUNTRY_BOARD);
    Client.Prepared dated = client.prepare("SELECT current_epoch() FROM market_totals");
    client.query(board);
    client.query(dated);
    database.ingest("stock_moves", Stream.of("2027-01-01,1,1,1,2"));
    try (Cursor again = client.open(board)) {
      assertThat(again.shared()).isNotNull();
    }
    assertThat(client.query(dated)).containsExactly(Long.toString(database.epoch()));
  }

  @Test
  void aPrefixOrAPageAsksOnlyABandOfShards() {
    client.access.copies = _ -> FakeAccess.Copy.NONE;
    assertThat(
            client.query(
                "SELECT country FROM storefront_countries WHERE storefront = 'store-3' ORDER BY country LIMIT 3"))
        .containsExactly("C00", "C01", "C02");
    assertThat(client.query(SELLER_PAGE, "9000")).hasSize(20);
    assertThat(client.access.pointRequests).isEqualTo(8 + 16);
  }

  @Test
  void aMiddlingScanAsksEachWorkerOnce() {
    assertThat(client.query("SELECT count(*) FROM storefront_countries")).containsExactly("12000");
    assertThat(client.access.bulkRequests).isEqualTo(3);
  }
}
