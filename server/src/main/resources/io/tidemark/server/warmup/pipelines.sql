-- One view for each common operator, key and type, over the built-in generator.

CREATE SOURCE a (order_id BIGINT, ts TIMESTAMPTZ, buyer_id BIGINT, seller_id BIGINT, item_id BIGINT,
                 kind TEXT, quantity INTEGER, unit_price NUMERIC(12, 2), country TEXT)
WITH (stream = 'orders', $generator);

CREATE SOURCE b (ts TIMESTAMPTZ, buyer_id BIGINT, item_id BIGINT, action TEXT, quantity INTEGER)
WITH (stream = 'carts', $generator);

-- Otherwise each view would first have to catch up, with cold code.
ALTER SOURCE a PAUSE;
ALTER SOURCE b PAUSE;

CREATE MATERIALIZED VIEW merged AS
SELECT k, sum(x) AS x, sum(y) AS y, sum(x) - sum(y) AS difference, max(ts) AS latest, min(ts) AS first
FROM (SELECT item_id AS k, ts, quantity AS x, 0 AS y FROM a
      UNION ALL
      SELECT item_id, ts, 0, CASE WHEN action = 'add' THEN quantity + 1 ELSE -quantity END FROM b) AS two
GROUP BY k;

CREATE MATERIALIZED VIEW summed AS
SELECT seller_id AS k, count(*) AS n, count(*) FILTER (WHERE kind = 'refunded') AS some_of_them,
       sum(quantity * unit_price) AS total, avg(quantity) AS mean
FROM a GROUP BY seller_id;

CREATE MATERIALIZED VIEW by_time AS
SELECT seller_id AS k, date_trunc('minute', ts) AS minute, count(*) AS n, sum(unit_price) AS total
FROM a GROUP BY 1, 2;

CREATE MATERIALIZED VIEW by_text AS
SELECT country AS k, kind, count(*) AS n, min(unit_price) AS least
FROM a WHERE quantity > 0 GROUP BY 1, 2;

CREATE MATERIALIZED VIEW ranked AS
SELECT k, n, total FROM summed ORDER BY total DESC, k LIMIT 50;

CREATE MATERIALIZED VIEW joined AS
SELECT l.k, l.kinds, l.most, coalesce(r.n, 0) AS n,
       greatest(0, 7 * l.kinds - coalesce(r.n, 0) / 2 + CASE WHEN l.most > 100 THEN 1 ELSE 0 END) AS formula
FROM (SELECT buyer_id AS k, count(DISTINCT country) AS kinds, max(unit_price) AS most FROM a GROUP BY 1) AS l
LEFT JOIN (SELECT buyer_id AS k, count(*) AS n FROM b WHERE action <> 'remove' GROUP BY 1) AS r USING (k);

CREATE INDEX ON summed (n DESC, k);

ALTER SOURCE a RESUME;
ALTER SOURCE b RESUME;
