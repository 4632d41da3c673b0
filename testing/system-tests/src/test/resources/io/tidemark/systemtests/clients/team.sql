-- What a team has made, with all that changes the text of a dump. PostgreSQL runs it too.
CREATE SCHEMA shop AUTHORIZATION shop;
CREATE SCHEMA rival AUTHORIZATION bob;
CREATE TABLE rival.secret (n int);
SET ROLE shop;
SET search_path = shop;
GRANT USAGE ON SCHEMA shop TO bob;
ALTER DEFAULT PRIVILEGES IN SCHEMA shop GRANT SELECT ON TABLES TO bob;
CREATE TABLE items (
  id bigint PRIMARY KEY, name varchar(20) NOT NULL DEFAULT 'it''s', price numeric(10, 2) DEFAULT 1.50,
  tags text[] DEFAULT '{a}', doc jsonb, sold bool DEFAULT true, stock int DEFAULT 7, seen timestamptz DEFAULT now());
CREATE TABLE old_name (a int, b text, CONSTRAINT odd_key PRIMARY KEY (a, b));
CREATE INDEX by_price ON items (price DESC, name);
CREATE FUNCTION zrate() RETURNS numeric RETURN 0.03;
CREATE FUNCTION fee(amount numeric) RETURNS numeric RETURN round(amount * zrate(), 2);
CREATE FUNCTION known(int) RETURNS int LANGUAGE sql STRICT AS 'SELECT 1';
CREATE VIEW zcheap AS SELECT id, name, price FROM items WHERE price < 10;
CREATE VIEW fees (item, due) AS SELECT id, fee(price), known(NULL) AS nothing FROM zcheap;
CREATE VIEW by_key AS SELECT name, count(*) FROM items GROUP BY id;
CREATE VIEW everything AS SELECT * FROM old_name;
CREATE MATERIALIZED VIEW totals AS SELECT name, sum(price) FROM zcheap GROUP BY name;
CREATE INDEX by_sum ON totals (sum);
CREATE VIEW large AS SELECT * FROM totals WHERE sum > 1;
CREATE VIEW larger AS SELECT * FROM large;
CREATE MATERIALIZED VIEW best AS SELECT max(sum) FROM larger;
CREATE MATERIALIZED VIEW at_best AS SELECT max + 1 AS more FROM best;
ALTER TABLE old_name RENAME TO "Odd Name";
ALTER TABLE "Odd Name" ADD COLUMN c int DEFAULT 3;
COMMENT ON TABLE items IS 'it''s all';
COMMENT ON COLUMN items.name IS 'short';
COMMENT ON SCHEMA shop IS 'ours';
GRANT INSERT, UPDATE ON items TO bob;
GRANT SELECT ON fees TO PUBLIC;
REVOKE SELECT ON totals FROM bob;
GRANT SELECT ON totals TO ann;
INSERT INTO items (id, name, price, tags, doc, seen) VALUES
  (1, 'a', 2, '{x,NULL}', '{"a": 1}', '2026-01-01 00:00+02'), (2, E'b\tc\\', 20, NULL, NULL, NULL);
INSERT INTO "Odd Name" VALUES (1, 'größe', 2);
CREATE TABLE seen (x int);
INSERT INTO seen VALUES (1);
CREATE VIEW correlated AS SELECT name FROM items WHERE EXISTS (SELECT FROM seen WHERE x = id);
CREATE VIEW whole AS TABLE seen UNION ALL SELECT 5;
CREATE VIEW shadowed AS WITH seen AS (SELECT x + 1 AS x FROM seen), next AS (TABLE seen) SELECT x FROM next;
CREATE VIEW beside AS SELECT x FROM seen UNION ALL (WITH seen AS (SELECT 3 AS x) SELECT x FROM seen);
CREATE VIEW spelt_out AS SELECT shop.seen.x AS y, shop.seen.* FROM shop.seen;
ALTER TABLE seen ADD COLUMN id int DEFAULT 1;
ALTER TABLE seen RENAME TO noticed;
