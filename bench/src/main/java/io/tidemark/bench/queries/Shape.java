package io.tidemark.bench.queries;

import io.tidemark.bench.load.Scripts;
import io.tidemark.connectors.marketplace.Marketplace.Population;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A query over the main job's views. {@code :item}, {@code :seller} and {@code :buyer}, with or
 * without a digit, stand for keys that are drawn evenly for each run.
 *
 * @param small whether it reads only a few rows, so that many clients run it at once
 */
record Shape(String name, boolean small, String sql) {
  private static final Pattern KEY = Pattern.compile(":(item|seller|buyer)\\d?");

  static List<Shape> all() {
    String basket =
        IntStream.range(0, 8)
            .mapToObj(i -> "CAST(:item" + i + " AS bigint)")
            .collect(Collectors.joining(", ", "ARRAY[", "]"));
    return List.of(
        marrowgate("price_check", ":item"),
        marrowgate("basket_check", basket),
        marrowgate("fraud_check", ":buyer"),
        marrowgate("seller_dashboard", ":seller"),
        marrowgate("leaderboard", ""),
        new Shape("no_table", true, "SELECT 1"),
        new Shape("whole_row", true, "SELECT * FROM item_stock WHERE item_id = :item"),
        new Shape(
            "prefix_sum",
            true,
            "SELECT count(*), sum(revenue) FROM seller_hourly WHERE seller_id = :seller"),
        large("count", "SELECT count(*) FROM item_stock"),
        large("filter", "SELECT item_id FROM item_stock WHERE available < -1000"),
        large("top_10", "SELECT item_id, sold FROM item_stock ORDER BY 2 DESC, 1 LIMIT 10"),
        large("few_groups", "SELECT score, count(*) FROM fraud_score GROUP BY score"),
        large(
            "many_groups",
            "SELECT count(*) FROM (SELECT buyer_id / 4 FROM fraud_score GROUP BY 1"
                + " HAVING sum(units) > 20) AS g"),
        large(
            "join",
            "SELECT sum(h.orders) FROM seller_hourly h JOIN seller_revenue r USING (seller_id)"
                + " WHERE r.units > 100"),
        large("sort", "SELECT seller_id, revenue FROM seller_revenue ORDER BY 2, 1"),
        large("all_rows", "SELECT * FROM item_stock"),
        large(
            "audit", Scripts.query("audit").replaceFirst("current_epoch\\(\\)\\s+AS epoch,", "")));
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
    return KEY.matcher(sql)
        .replaceAll(key -> Integer.toString(1 + random.nextInt(count(key, keys))));
  }

  private static int count(MatchResult key, Population keys) {
    return Map.of("item", keys.items(), "seller", keys.sellers())
        .getOrDefault(key.group(1), keys.buyers());
  }

  private static Shape marrowgate(String name, String parameter) {
    return new Shape(name, true, Scripts.query(name).replace("$1", parameter));
  }

  private static Shape large(String name, String sql) {
    return new Shape(name, false, sql);
  }
}
