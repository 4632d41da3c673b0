-- Marrowgate's back office, on top of marrowgate-rewritten.sql and rewritten in Flink's favour too:
-- * shelf and best_sellers share one join.
-- * card_velocity never drops a payment, since Flink's SQL cannot retract rows as time passes.
-- * NOT EXISTS is one aggregation by order instead of a join.

CREATE TABLE catalog (
    sku STRING, item_id BIGINT, category STRING, brand STRING, list_price DOUBLE, PRIMARY KEY (sku) NOT ENFORCED
) WITH ('connector' = 'upsert-kafka', 'properties.bootstrap.servers' = :'brokers', 'topic' = 'catalog',
        'scan.bounded.mode' = 'latest-offset', 'key.format' = 'json', 'value.format' = 'json');

CREATE TABLE payments (
    order_id BIGINT, card STRING, status STRING, amount DOUBLE
) WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = :'brokers', 'topic' = 'payments',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'json');

CREATE TEMPORARY VIEW listed AS
SELECT c.category, c.brand, c.sku, CAST(c.list_price * 100 + 0.5E0 AS BIGINT) AS cents, s.available, s.sold
FROM catalog AS c
JOIN item_stock AS s ON s.item_id = c.item_id;

CREATE VIEW shelf AS
SELECT category, brand, count(*) AS items_in_stock, min(cents) AS cheapest, max(cents) AS dearest,
       sum(available * cents) AS stock_value
FROM listed
WHERE available > 0
GROUP BY category, brand;

CREATE VIEW best_sellers AS
SELECT category, place, sku, sold
FROM (SELECT category, sku, sold, row_number() OVER (PARTITION BY category ORDER BY sold DESC, sku) AS place FROM listed)
WHERE place <= 10;

CREATE VIEW card_velocity AS
SELECT card, count(*) AS attempts, count(*) FILTER (WHERE status = 'declined') AS declines, avg(amount) AS mean_amount
FROM payments
GROUP BY card
HAVING count(*) >= 3;

CREATE VIEW unpaid_by_seller AS
SELECT seller_id, count(*) AS orders, sum(cents) AS amount
FROM (
    SELECT max(seller_id) AS seller_id, max(cents) AS cents, sum(paid) AS paid
    FROM (
        SELECT order_id, seller_id, sold * cents AS cents, 0 AS paid FROM moves WHERE sold > 0
        UNION ALL
        SELECT order_id, CAST(NULL AS BIGINT), CAST(NULL AS BIGINT), 1 FROM payments WHERE status = 'captured'
    )
    GROUP BY order_id
)
WHERE paid = 0
GROUP BY seller_id;
