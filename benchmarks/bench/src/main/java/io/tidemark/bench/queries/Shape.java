package io.tidemark.bench.queries;

import io.tidemark.bench.load.Mix;
import io.tidemark.bench.load.Query;
import io.tidemark.bench.load.Scripts;
import io.tidemark.connectors.marketplace.Marketplace.Population;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A query over Marrowgate's views. {@code :item}, {@code :seller}, {@code :buyer}, {@code
 * :country}, {@code :page} and {@code :salt}, with or without a digit, stand for numbers that are
 * drawn evenly for each run.
 *
 * @param small whether it reads only a few rows, so that many clients run it at once
 */
record Shape(String name, boolean small, String sql) {
  private static final Pattern KEY = Pattern.compile(":(item|seller|buyer|country|page|salt)\\d?");

  /**
   * Returns all shapes.
   *
   * @param end when the last event happened
   * @param pageUnits about how many units lie between the ends of two of the first pages of sellers
   */
  static List<Shape> all(Instant end, long pageUnits) {
    String basket = array(8, "CAST(:item%d AS bigint)");
    String country =
        "substr('%s', 2 * :country - 1, 2)".formatted(String.join("", Query.COUNTRIES));
    String now = "CAST('%s' AS timestamptz)";
    String hourAgo =
        now.formatted(end.minusSeconds(3600)) + " + CAST(:salt AS int) * interval '1 microsecond'";
    String quarterAgo = now.formatted(end.minusSeconds(900).truncatedTo(ChronoUnit.MINUTES));
    return List.of(
        marrowgate("price_check", ":item"),
        marrowgate("basket_check", basket),
        marrowgate("fraud_check", ":buyer"),
        marrowgate("seller_dashboard", ":seller"),
        marrowgate("leaderboard"),
        marrowgate("headline"),
        marrowgate("country_board"),
        marrowgate("country_chart", country, hourAgo),
        marrowgate("market_chart", quarterAgo),
        marrowgate("storefront", "'store-' || :seller"),
        marrowgate("storefront_group", array(5, "'store-' || :seller%d")),
        marrowgate("warehouses"),
        marrowgate("seller_page", "CAST(:page AS bigint) * " + pageUnits),
        small("no_table", "SELECT 1"),
        small("whole_row", "SELECT * FROM item_stock WHERE item_id = :item"),
        small(
            "prefix_sum",
            "SELECT count(*), sum(revenue) FROM seller_hourly WHERE seller_id = :seller"),
        small(
            "text_prefix",
            "SELECT country, revenue FROM storefront_countries WHERE storefront = 'store-' || :seller"),
        small("small_filter", "SELECT count(*) FROM country_sales WHERE revenue > :salt"),
        small(
            "latest_rows",
            "SELECT minute_start, revenue FROM country_minutes WHERE country = %s ORDER BY minute_start DESC LIMIT 5"
                .formatted(country)),
        small(
            "deep_page",
            "SELECT seller_id, units FROM seller_revenue WHERE units = :page AND seller_id > :seller ORDER BY seller_id LIMIT 20"),
        small(
            "index_range",
            "SELECT count(*) FROM seller_revenue WHERE units BETWEEN 1000 + :salt % 1000 AND 1100 + :salt % 1000"),
        large("count", "SELECT count(*) FROM item_stock"),
        large("middling", "SELECT count(*), sum(revenue) FROM seller_revenue"),
        large("filter", "SELECT item_id FROM item_stock WHERE available < -1000"),
        large(
            "top_10", "SELECT item_id, sold FROM item_stock ORDER BY sold DESC, item_id LIMIT 10"),
        large("few_groups", "SELECT score, count(*) FROM fraud_score GROUP BY score"),
        large(
            "many_groups",
            "SELECT count(*) FROM (SELECT buyer_id / 4 FROM fraud_score GROUP BY 1"
                + " HAVING sum(units) > 20) AS g"),
        large(
            "join",
            "SELECT sum(h.orders) FROM seller_hourly h JOIN seller_revenue r USING (seller_id)"
                + " WHERE r.units > 100"),
        large("sort", "SELECT seller_id, revenue FROM seller_revenue ORDER BY revenue, seller_id"),
        large("all_rows", "SELECT * FROM item_stock"),
        large(
            "audit", Scripts.query("audit").replaceFirst("current_epoch\\(\\)\\s+AS epoch,", "")));
  }

  /** Returns it with a column that differs in each run, so that no two runs can share a result. */
  Shape unshared() {
    return new Shape(
        name, small, sql.replaceFirst("SELECT", "SELECT CAST(:salt9 AS int) AS salt,"));
  }

  /** Returns it as a script for pgbench. */
  String script(Population keys) {
    return KEY.matcher(sql)
            .results()
            .map(key ->
                "\\set %s random(1, %d)\n".formatted(key.group().substring(1), count(key, keys)))
            .collect(Collectors.joining())
        + sql
        + ";\n";
  }

  String withKeys(Population keys, RandomGenerator random) {
    Map<String, Integer> drawn = new HashMap<>();
    return KEY.matcher(sql)
        .replaceAll(key ->
            drawn
                .computeIfAbsent(key.group(), _ -> 1 + random.nextInt(count(key, keys)))
                .toString());
  }

  private static int count(MatchResult key, Population keys) {
    return Map.of(
            "item",
            keys.items(),
            "seller",
            keys.sellers(),
            "country",
            Query.COUNTRIES.size(),
            "page",
            Mix.PAGES,
            "salt",
            50_000_000)
        .getOrDefault(key.group(1), keys.buyers());
  }

  private static String array(int size, String element) {
    return IntStream.range(0, size)
        .mapToObj(element::formatted)
        .collect(Collectors.joining(", ", "ARRAY[", "]"));
  }

  private static Shape marrowgate(String name, String... parameters) {
    String sql = Scripts.query(name);
    for (int i = 0; i < parameters.length; i++) {
      sql = sql.replace("$" + (i + 1), parameters[i]);
    }
    return small(name, sql);
  }

  private static Shape small(String name, String sql) {
    return new Shape(name, true, sql);
  }

  private static Shape large(String name, String sql) {
    return new Shape(name, false, sql).unshared();
  }
}
