-- Marrowgate's main job, rewritten in Flink's favour:
-- * One source reads all three topics, and only the fields that the views need.
-- * Times stay ISO 8601 text, which sorts as they do and is far cheaper than Flink's parser.
-- * Money is whole cents, read through a double, since a sum of decimals is a BigDecimal.
-- * fraud_score is one aggregation instead of two and a join.
-- * top_sellers is left to the database that would serve Flink's output.

CREATE TABLE events (
    ts STRING, order_id BIGINT, buyer_id BIGINT, seller_id BIGINT, item_id BIGINT, kind STRING, action STRING,
    quantity INT, unit_price DOUBLE, country STRING, delta INT
) WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = :'brokers', 'topic' = 'orders;carts;stock_moves',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'json');

CREATE TEMPORARY VIEW moves AS
SELECT ts, order_id, buyer_id, seller_id, item_id, country,
       coalesce(delta, 0)                                                              AS received,
       CASE kind WHEN 'placed' THEN quantity WHEN 'refunded' THEN -quantity ELSE 0 END AS sold,
       CASE action WHEN 'add' THEN quantity WHEN 'remove' THEN -quantity ELSE 0 END    AS in_carts,
       CAST(unit_price * 100 + 0.5E0 AS BIGINT)                                        AS cents
FROM events;

CREATE VIEW item_stock AS
SELECT item_id, sum(received) AS received, sum(sold) AS sold, sum(in_carts) AS in_carts,
       sum(received) - sum(sold) AS available, max(ts) AS updated_at
FROM moves
GROUP BY item_id;

CREATE VIEW seller_revenue AS
SELECT seller_id, count(*) FILTER (WHERE sold > 0) AS orders, sum(sold) AS units, sum(sold * cents) AS revenue
FROM moves
WHERE sold <> 0
GROUP BY seller_id;

CREATE VIEW seller_hourly AS
SELECT seller_id, substring(ts, 1, 13) AS hour_start,
       count(*) FILTER (WHERE sold > 0) AS orders, sum(sold * cents) AS revenue
FROM moves
WHERE sold <> 0
GROUP BY seller_id, substring(ts, 1, 13);

CREATE VIEW fraud_score AS
SELECT *,
       least(100, 15 * (countries - 1)
                + 60 * refunds / (orders + 1)
                + CASE WHEN orders > 2 * cart_adds + 3 THEN 25 ELSE 0 END
                + CASE WHEN top_price > 200000 THEN 10 ELSE 0 END) AS score
FROM (
    SELECT buyer_id,
           count(*) FILTER (WHERE sold > 0)     AS orders,
           count(*) FILTER (WHERE sold < 0)     AS refunds,
           sum(sold)                            AS units,
           count(DISTINCT country)              AS countries,
           max(cents)                           AS top_price,
           count(*) FILTER (WHERE in_carts > 0) AS cart_adds
    FROM moves
    WHERE sold <> 0 OR in_carts > 0
    GROUP BY buyer_id
)
WHERE orders + refunds > 0;
