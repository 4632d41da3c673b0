CREATE TABLE items (
  shop int, id bigint, name varchar(40) NOT NULL, price numeric(8, 2), sold boolean, weight real,
  added timestamptz, born date, shelf_life interval, token uuid, photo bytea, "Note" text,
  PRIMARY KEY (id, shop));
INSERT INTO items VALUES
  (1, 1, 'lamp', 10.5, true, 1.5, '2024-03-01 12:00:00+00', '2020-01-02', '3 days',
   'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '\x0102', 'größe'),
  (1, 2, 'desk', 200, false, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
CREATE MATERIALIZED VIEW totals AS SELECT shop, sum(price) AS total, count(*) AS n FROM items GROUP BY shop;
CREATE INDEX totals_by_size ON totals (total DESC, shop);
CREATE VIEW cheap AS SELECT id, name FROM items WHERE price < 100;
