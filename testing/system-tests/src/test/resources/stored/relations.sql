CREATE TABLE t (id BIGINT PRIMARY KEY, small SMALLINT NOT NULL, flag BOOLEAN, name TEXT, code VARCHAR(8), price NUMERIC(8, 2),
  weight NUMERIC, ratio DOUBLE PRECISION, rough REAL, span INTERVAL, day DATE, local TIMESTAMP, at TIMESTAMPTZ, token UUID, raw BYTEA);
CREATE TABLE unkeyed (k INTEGER, note TEXT);
CREATE TABLE ballast (id BIGINT PRIMARY KEY, filler TEXT);
CREATE SOURCE events (id BIGINT, k INTEGER, name TEXT, price NUMERIC(8, 2), weight NUMERIC, ratio DOUBLE PRECISION, span INTERVAL, at TIMESTAMPTZ)
  WITH (connector = 'kafka', brokers = '$BROKERS', topic = 'events', format = 'json', on_error = 'reject');
CREATE SOURCE items (sku TEXT PRIMARY KEY, k INTEGER, units BIGINT)
  WITH (connector = 'kafka', brokers = '$BROKERS', topic = 'items', format = 'json', on_error = 'reject', envelope = 'upsert');
CREATE SOURCE generated (seller_id BIGINT, country TEXT)
  WITH (connector = 'marketplace', stream = 'orders', start = '2020-01-01T00:00:00Z', sellers = '20', events = '300');
CREATE VIEW cheap AS SELECT id, name, price FROM t WHERE price < 50;
CREATE INDEX t_by_name ON t (name);
CREATE INDEX items_by_units ON items (units DESC, sku);
CREATE MATERIALIZED VIEW by_seller AS SELECT seller_id, count(*), count(DISTINCT country) AS countries FROM generated GROUP BY 1;
CREATE MATERIALIZED VIEW spread_ballast AS SELECT id, max(filler) AS filler FROM ballast GROUP BY id;
CREATE MATERIALIZED VIEW failing_group AS SELECT small, sum(1000 / (id - 5)) FROM t GROUP BY small;
CREATE MATERIALIZED VIEW failing_join AS SELECT t.id FROM t JOIN unkeyed ON 10 / (t.id - 5) = unkeyed.k;
CREATE MATERIALIZED VIEW skipping WITH (on_error = 'skip') AS SELECT id, 1000 / (id - 5) AS share FROM t;
CREATE USER reader PASSWORD 'stored';
CREATE USER admin SUPERUSER PASSWORD 'also stored';
