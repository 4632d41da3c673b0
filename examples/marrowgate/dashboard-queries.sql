-- What the dashboards ask, and how much of their traffic each query is. Every one is prepared half
-- of the time, and otherwise sent as text with its values in it.

-- headline, 10%: the numbers at the top of every page.
SELECT orders, revenue FROM market_totals;

-- country_board, 15%: the ten best countries.
SELECT country, revenue FROM country_sales ORDER BY revenue DESC, country LIMIT 10;

-- country_chart, 15%: one country's last hour. $2 comes from the client's clock, and never repeats.
SELECT minute_start, revenue
FROM country_minutes
WHERE country = $1 AND minute_start >= $2
ORDER BY minute_start;

-- market_chart, 5%: all countries together, from the start of the minute a quarter of an hour ago.
SELECT minute_start, sum(revenue) AS revenue
FROM country_minutes
WHERE minute_start >= $1
GROUP BY minute_start
ORDER BY minute_start;

-- storefront, 35%: a storefront's best countries, with its share of each.
SELECT s.country, s.revenue, round(100 * s.revenue / c.revenue, 4) AS percent
FROM storefront_countries AS s
JOIN country_sales AS c ON c.country = s.country
WHERE s.storefront = $1
ORDER BY s.revenue DESC, s.country
LIMIT 10;

-- storefront_group, 10%: five storefronts side by side.
SELECT storefront, sum(revenue) AS revenue
FROM storefront_countries
WHERE storefront = ANY ($1)
GROUP BY storefront;

-- warehouses, 5%: a summary of all warehouses.
SELECT count(*) AS warehouses, sum(units) AS units, max(moves) AS busiest FROM warehouse_traffic;

-- seller_page, 5%: the next page of the sellers' ranking, after one of its first 50.
SELECT seller_id, units FROM seller_revenue WHERE units < $1 ORDER BY units DESC, seller_id LIMIT 20;
