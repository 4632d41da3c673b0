-- Each way in which a definition takes a meaning from its session.
CREATE SCHEMA times;
SET search_path = times;
CREATE TABLE sales (
  at timestamptz PRIMARY KEY, day date, opened timestamptz DEFAULT '2026-01-01',
  since timestamptz DEFAULT least(now(), '2020-01-01'));
INSERT INTO sales (at, day)
SELECT TIMESTAMPTZ '2025-12-31 00:00+00' + i * INTERVAL '90 minutes', '2026-01-01' FROM generate_series(0, 32) i;
CREATE FUNCTION fixed(at timestamptz) RETURNS boolean RETURN at >= '2026-01-01';
CREATE FUNCTION quoted(at timestamptz) RETURNS boolean LANGUAGE sql
AS $$SELECT at >= '2026-01-01' AND at < TIMESTAMPTZ '2026-01-01 12:00'$$;
CREATE FUNCTION around(at timestamptz) RETURNS boolean LANGUAGE sql AS $$SELECT fixed(at) AND 'it''s' <> ''$$;
CREATE VIEW constants AS
WITH twice AS (SELECT TIMESTAMP(0) WITH TIME ZONE '2026-01-01 00:00:00.6' AS typed)
SELECT at, typed, '2026-01-01' AS still_text, '2026-01-01'::timestamptz AS cast_to,
  at IN ('2026-01-01', '2026-01-01 03:00') AS listed, at = ANY ('{2026-01-01}') AS in_array,
  '2026-01-01' BETWEEN day AND at AS two_types, coalesce(NULL, '2026-01-01', at) AS unified,
  fixed('2026-01-01') AS argument, fixed(at), quoted(at), around(at),
  DATE '20260102' AS packed, INTERVAL '-1 day 2 hours' AS signed,
  (SELECT max(t) FROM (SELECT at AS t FROM sales WHERE false UNION ALL SELECT '2026-01-01') u) AS united
FROM sales, twice WHERE EXISTS (TABLE twice);
CREATE VIEW days AS SELECT at, at::date AS day FROM sales;
CREATE MATERIALIZED VIEW daily (day, sales) AS SELECT day, count(*) FROM days GROUP BY day;
CREATE MATERIALIZED VIEW called AS SELECT at, quoted(at) FROM sales;
CREATE MATERIALIZED VIEW implied AS
SELECT at, at < day AS earlier, date_trunc('day', at), extract(hour FROM at), at::text AS written FROM sales
UNION ALL SELECT day - 9, NULL, NULL, NULL, NULL FROM sales GROUP BY day;
CREATE MATERIALIZED VIEW recent AS SELECT at FROM sales WHERE at >= '2026-01-01';
