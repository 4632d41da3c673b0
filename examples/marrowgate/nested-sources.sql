-- Marrowgate's three event streams as nested JSON. The plain views give them the columns of sources.sql,
-- so views.sql works with flat_orders in place of orders, and so on.

-- {"order_id": 1, "ts": "…", "kind": "placed", "buyer": {"id": 2, "address": {"country": "DE"}},
--  "line": {"item": {"id": 3, "seller_id": 4}, "quantity": 1, "unit_price": 9.99}}
CREATE SOURCE orders (order_id BIGINT, ts TIMESTAMPTZ, kind TEXT, buyer JSONB, line JSONB)
WITH (connector = 'kafka', brokers = :'brokers', topic = 'orders', format = 'json');

CREATE VIEW flat_orders AS
SELECT order_id, ts, kind,
       (buyer ->> 'id')::bigint                AS buyer_id,
       buyer #>> '{address,country}'           AS country,
       (line -> 'item' ->> 'id')::bigint       AS item_id,
       (line #>> '{item,seller_id}')::bigint   AS seller_id,
       (line ->> 'quantity')::integer          AS quantity,
       (line ->> 'unit_price')::numeric(12, 2) AS unit_price
FROM orders;

-- {"ts": "…", "session": {"id": "…", "buyer_id": 2}, "change": {"action": "add", "item": {"id": 3}, "quantity": 1}}
CREATE SOURCE carts (ts TIMESTAMPTZ, session JSONB, change JSONB)
WITH (connector = 'kafka', brokers = :'brokers', topic = 'carts', format = 'json');

CREATE VIEW flat_carts AS
SELECT ts,
       session ->> 'id'                    AS session_id,
       (session ->> 'buyer_id')::bigint    AS buyer_id,
       (change -> 'item' ->> 'id')::bigint AS item_id,
       change ->> 'action'                 AS action,
       (change ->> 'quantity')::integer    AS quantity
FROM carts;

-- {"move": {"ts": "…", "item": {"id": 3, "seller_id": 4}, "warehouse_id": 5, "delta": 10}}
CREATE SOURCE stock_moves (move JSONB)
WITH (connector = 'kafka', brokers = :'brokers', topic = 'stock_moves', format = 'json');

CREATE VIEW flat_stock_moves AS
SELECT (move ->> 'ts')::timestamptz          AS ts,
       (move #>> '{item,id}')::bigint        AS item_id,
       (move #>> '{item,seller_id}')::bigint AS seller_id,
       (move ->> 'warehouse_id')::integer    AS warehouse_id,
       (move ->> 'delta')::integer           AS delta
FROM stock_moves;
