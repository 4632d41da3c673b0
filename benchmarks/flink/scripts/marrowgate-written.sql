-- examples/marrowgate's sources and views, with no change but for Flink's dialect.

CREATE TABLE orders (
    order_id BIGINT, ts TIMESTAMP_LTZ(3), buyer_id BIGINT, seller_id BIGINT, item_id BIGINT, kind STRING,
    quantity INT, unit_price DECIMAL(12, 2), country STRING
) WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = :'brokers', 'topic' = 'orders',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'json',
        'json.timestamp-format.standard' = 'ISO-8601');

CREATE TABLE carts (
    ts TIMESTAMP_LTZ(3), session_id STRING, buyer_id BIGINT, item_id BIGINT, action STRING, quantity INT
) WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = :'brokers', 'topic' = 'carts',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'json',
        'json.timestamp-format.standard' = 'ISO-8601');

CREATE TABLE stock_moves (
    ts TIMESTAMP_LTZ(3), item_id BIGINT, seller_id BIGINT, warehouse_id INT, delta INT
) WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = :'brokers', 'topic' = 'stock_moves',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'json',
        'json.timestamp-format.standard' = 'ISO-8601');

CREATE VIEW item_stock AS
SELECT item_id,
       sum(received)             AS received,
       sum(sold)                 AS sold,
       sum(in_carts)             AS in_carts,
       sum(received) - sum(sold) AS available,
       max(ts)                   AS updated_at
FROM (
    SELECT item_id, ts, delta AS received, 0 AS sold, 0 AS in_carts FROM stock_moves
    UNION ALL
    SELECT item_id, ts, 0, CASE kind WHEN 'placed' THEN quantity ELSE -quantity END, 0 FROM orders
    UNION ALL
    SELECT item_id, ts, 0, 0, CASE action WHEN 'add' THEN quantity ELSE -quantity END FROM carts
) AS moves
GROUP BY item_id;

CREATE VIEW seller_revenue AS
SELECT seller_id,
       count(*) FILTER (WHERE kind = 'placed')                                   AS orders,
       sum(CASE kind WHEN 'placed' THEN quantity ELSE -quantity END)              AS units,
       sum(CASE kind WHEN 'placed' THEN quantity ELSE -quantity END * unit_price) AS revenue
FROM orders
GROUP BY seller_id;

CREATE VIEW seller_hourly AS
SELECT seller_id,
       floor(ts TO HOUR)                                                          AS hour_start,
       count(*) FILTER (WHERE kind = 'placed')                                   AS orders,
       sum(CASE kind WHEN 'placed' THEN quantity ELSE -quantity END * unit_price) AS revenue
FROM orders
GROUP BY seller_id, floor(ts TO HOUR);

CREATE VIEW top_sellers AS
SELECT seller_id, orders, revenue
FROM seller_revenue
ORDER BY revenue DESC, seller_id
LIMIT 100;

CREATE VIEW fraud_score AS
SELECT o.buyer_id, o.orders, o.refunds, o.units, o.countries, o.top_price,
       coalesce(c.adds, 0) AS cart_adds,
       least(100, 15 * (o.countries - 1)
                + 60 * o.refunds / (o.orders + 1)
                + CASE WHEN o.orders > 2 * coalesce(c.adds, 0) + 3 THEN 25 ELSE 0 END
                + CASE WHEN o.top_price > 2000 THEN 10 ELSE 0 END) AS score
FROM (
    SELECT buyer_id,
           count(*) FILTER (WHERE kind = 'placed')                      AS orders,
           count(*) FILTER (WHERE kind = 'refunded')                    AS refunds,
           sum(CASE kind WHEN 'placed' THEN quantity ELSE -quantity END) AS units,
           count(DISTINCT country)                                      AS countries,
           max(unit_price)                                              AS top_price
    FROM orders
    GROUP BY buyer_id
) AS o
LEFT JOIN (
    SELECT buyer_id, count(*) AS adds FROM carts WHERE action = 'add' GROUP BY buyer_id
) AS c ON c.buyer_id = o.buyer_id;
