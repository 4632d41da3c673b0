-- Everyday pipelines on text keys with skew. Each statement is also valid PostgreSQL.

CREATE MATERIALIZED VIEW fleet_revenue AS
SELECT d.fleet, d.tier, count(*) AS trips, sum(t.fare) AS revenue, sum(t.km) AS km
FROM trips AS t
JOIN drivers AS d USING (driver)
GROUP BY d.fleet, d.tier;

CREATE MATERIALIZED VIEW last_ping AS
SELECT DISTINCT ON (driver) driver, ts, state, battery FROM pings ORDER BY driver, ts DESC;

CREATE MATERIALIZED VIEW supply AS
SELECT city, state, count(*) AS cars, min(battery) AS lowest, max(ts) AS newest
FROM (SELECT DISTINCT ON (driver) * FROM pings ORDER BY driver, ts DESC) AS latest
GROUP BY city, state;

CREATE MATERIALIZED VIEW top_earners AS
SELECT *
FROM (
    SELECT *, row_number() OVER (PARTITION BY city ORDER BY revenue DESC, driver) AS place
    FROM (SELECT city, driver, sum(fare) AS revenue FROM trips GROUP BY city, driver) AS earned
) AS ranked
WHERE place <= 3;

CREATE MATERIALIZED VIEW tied_earners AS
SELECT *
FROM (
    SELECT *, rank() OVER (PARTITION BY city ORDER BY revenue DESC) AS place
    FROM (SELECT city, driver, sum(fare) AS revenue FROM trips GROUP BY city, driver) AS earned
) AS ranked
WHERE place <= 3;

CREATE MATERIALIZED VIEW battery_at_pickup AS
SELECT t.city, count(*) AS pings, sum(p.battery) AS battery
FROM trips AS t
JOIN pings AS p ON p.driver = t.driver AND p.ts BETWEEN t.ts - INTERVAL '200 milliseconds' AND t.ts
GROUP BY t.city;

CREATE MATERIALIZED VIEW silent_trips AS
SELECT city, count(*) AS trips
FROM trips AS t
WHERE NOT EXISTS (
    SELECT 1 FROM pings AS p
    WHERE p.driver = t.driver AND p.ts > t.ts AND p.ts <= t.ts + INTERVAL '200 milliseconds')
GROUP BY city;

CREATE MATERIALIZED VIEW riders AS
SELECT city, date_trunc('minute', ts) AS minute, count(DISTINCT rider) AS riders FROM trips GROUP BY 1, 2;

CREATE MATERIALIZED VIEW billed AS
SELECT city, count(*) AS trips, sum(fare) AS revenue
FROM (SELECT DISTINCT ON (trip) trip, city, fare FROM trips ORDER BY trip, ts) AS once
GROUP BY city;

CREATE MATERIALIZED VIEW demand AS
SELECT date_bin('10 seconds', ts, '2000-01-01') - hop * INTERVAL '10 seconds' AS window_start, city,
       count(*) AS trips, sum(fare) AS revenue
FROM trips
CROSS JOIN generate_series(0, 29) AS hop
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW busy_drivers AS
SELECT d.fleet, count(*) AS drivers, max(e.trips) AS most_trips
FROM (SELECT driver, count(*) AS trips FROM trips GROUP BY driver) AS e
JOIN drivers AS d USING (driver)
WHERE e.trips >= 3
GROUP BY d.fleet;
