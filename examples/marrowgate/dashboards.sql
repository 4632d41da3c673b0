-- The tables behind Marrowgate's dashboards. Create them after views.sql. Most are tiny, and two have
-- keys that start with text. dashboard-queries.sql reads them.

-- One row for the whole marketplace.
CREATE MATERIALIZED VIEW market_totals AS
SELECT count(*) AS orders, sum(quantity * unit_price) AS revenue
FROM orders WHERE kind = 'placed';

-- One row for each of 40 countries.
CREATE MATERIALIZED VIEW country_sales AS
SELECT country, count(*) AS orders, sum(quantity * unit_price) AS revenue
FROM orders WHERE kind = 'placed'
GROUP BY country;

-- The same for each minute, to draw charts from.
CREATE MATERIALIZED VIEW country_minutes AS
SELECT country, date_trunc('minute', ts) AS minute_start,
       count(*) AS orders, sum(quantity * unit_price) AS revenue
FROM orders WHERE kind = 'placed'
GROUP BY country, date_trunc('minute', ts);

-- Where each seller's storefront sells. This one has millions of rows.
CREATE MATERIALIZED VIEW storefront_countries AS
SELECT 'store-' || seller_id AS storefront, country,
       count(*) AS orders, sum(quantity * unit_price) AS revenue
FROM orders WHERE kind = 'placed'
GROUP BY 'store-' || seller_id, country;

CREATE MATERIALIZED VIEW warehouse_traffic AS
SELECT warehouse_id, count(*) AS moves, sum(delta) AS units
FROM stock_moves
GROUP BY warehouse_id;

-- All sellers, the one with most units first.
CREATE INDEX ON seller_revenue (units DESC, seller_id);
