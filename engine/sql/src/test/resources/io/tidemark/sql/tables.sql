CREATE TABLE t (a integer, b integer, c text);
INSERT INTO t VALUES (1, 1, 'x'), (1, 2, 'y'), (2, NULL, 'x'), (NULL, 3, NULL), (3, 0, 'z'), (3, 0, 'z'), (NULL, NULL, 'w');
CREATE TABLE u (a integer, b bigint, d numeric(6, 2));
INSERT INTO u VALUES (1, 1, 1.5), (2, 2, NULL), (2, 3, 2.25), (4, NULL, -1), (NULL, 1, 0);
CREATE TABLE v (a integer, b integer);
INSERT INTO v VALUES (0, 1), (1, 1), (2, 3), (3, NULL);
CREATE TABLE nothing (a integer, b integer);
CREATE TABLE item (id bigint PRIMARY KEY, name varchar(5) NOT NULL, ok boolean, at timestamptz, weight real, tag uuid);
INSERT INTO item VALUES
  (1, 'lamp', true, '2026-01-01 10:30:00+00', 1.5, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'),
  (2, 'desk', false, '2026-02-03 04:05:06+00', 20, NULL),
  (3, 'a_b', NULL, NULL, NULL, NULL);
CREATE TABLE doc (id integer PRIMARY KEY, j jsonb, raw json, tags text[], n integer[]);
INSERT INTO doc VALUES
  (1, '{"buyer": {"id": 7, "name": "Ann \"A\" \u00e9"}, "lines": [{"sku": "a", "qty": 2, "price": 1.50}, {"sku": "b", "qty": 1, "price": 1e1, "opts": ["x", null]}], "gift": true}', '{"b": 1, "a" : [1,  2], "b": "\u0041"}', '{red,"light blue",NULL}', '{3,1,2}'),
  (2, '{"buyer": {"id": 8}, "lines": [], "gift": null}', ' [1, {"k": null}] ', '{}', '{2}'),
  (3, '{"buyer": null, "lines": [{"sku": "a", "qty": 5}]}', '"s"', '{red}', NULL),
  (4, NULL, NULL, NULL, '{}');
CREATE TABLE mixed (d date, ts timestamp, tz timestamptz, tx text, i integer, big bigint, n numeric, r real, f double precision, vc varchar(9));
INSERT INTO mixed VALUES ('2024-03-01', '2024-03-01 06:00', '2024-03-01 12:00+00', '2024-03-01 06:00', 16777217, 16777218, 0.1, 16777216, 0.1, '0.1');
