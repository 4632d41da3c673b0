-- One view for each common operator, key and type.

CREATE SOURCE a (id BIGINT, ts TIMESTAMPTZ, k1 BIGINT, k2 BIGINT, k3 BIGINT, label TEXT,
                 step INTEGER, amount NUMERIC(12, 2), code TEXT)
WITH (connector = 'kafka', brokers = '$broker', topic = 'a', format = 'json');

CREATE SOURCE b (unused TEXT, ts TIMESTAMPTZ, k1 BIGINT, k3 BIGINT, label TEXT, step INTEGER)
WITH (connector = 'kafka', brokers = '$broker', topic = 'b', format = 'json');

CREATE MATERIALIZED VIEW merged AS
SELECT k, sum(x) AS x, sum(y) AS y, sum(x) - sum(y) AS difference, max(ts) AS latest, min(ts) AS first
FROM (SELECT k1 AS k, ts, step AS x, 0 AS y FROM a
      UNION ALL
      SELECT k1, ts, 0, CASE WHEN label = 'first' THEN step + 1 ELSE -step END FROM b) AS two
GROUP BY k;

CREATE MATERIALIZED VIEW summed AS
SELECT k2 AS k, count(*) AS n, count(*) FILTER (WHERE label = 'second') AS some_of_them,
       sum(CASE label WHEN 'other' THEN -step ELSE step END * amount) AS total, avg(step) AS mean
FROM a GROUP BY k2;

CREATE MATERIALIZED VIEW by_time AS
SELECT k2 AS k, date_trunc('minute', ts) AS minute, count(*) AS n, sum(amount) AS total
FROM a GROUP BY 1, 2;

CREATE MATERIALIZED VIEW by_text AS
SELECT code AS k, label, count(*) AS n, min(amount) AS least
FROM a WHERE step > 0 GROUP BY 1, 2;

CREATE MATERIALIZED VIEW ranked AS
SELECT k, n, total FROM summed ORDER BY total DESC, k LIMIT 50;

CREATE MATERIALIZED VIEW joined AS
SELECT l.k, l.kinds, l.most, coalesce(r.n, 0) AS n,
       greatest(0, 7 * l.kinds - coalesce(r.n, 0) / 2 + CASE WHEN l.most > 100 THEN 1 ELSE 0 END) AS formula
FROM (SELECT k3 AS k, count(DISTINCT code) AS kinds, max(amount) AS most FROM a GROUP BY 1) AS l
LEFT JOIN (SELECT k3 AS k, count(*) AS n FROM b WHERE label <> 'other' GROUP BY 1) AS r USING (k);

CREATE INDEX ON summed (n DESC, k);
