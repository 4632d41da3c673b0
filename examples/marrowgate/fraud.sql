-- The fraud team's rules, which run beside views.sql. The topic hop_alerts must exist.

CREATE SOURCE timed_orders (
    order_id   BIGINT,
    ts         TIMESTAMPTZ,
    buyer_id   BIGINT,
    seller_id  BIGINT,
    kind       TEXT,
    quantity   INTEGER,
    unit_price NUMERIC(12, 2),
    country    TEXT,
    WATERMARK FOR ts AS ts - INTERVAL '10 seconds'
) WITH (connector = 'kafka', brokers = :'brokers', topic = 'orders', format = 'json');

-- Buyers who have made a hundred orders within one minute.
CREATE MATERIALIZED VIEW buyer_bursts WITH (late_events = 'skip') AS
SELECT buyer_id, count(*) AS orders, max(in_minute) AS peak, max(ts) AS last_seen
FROM (
    SELECT buyer_id, ts,
           count(*) OVER (PARTITION BY buyer_id ORDER BY ts RANGE INTERVAL '1 minute' PRECEDING) AS in_minute
    FROM timed_orders
    WHERE kind = 'placed'
) AS counted
WHERE in_minute >= 100
GROUP BY buyer_id;

-- Orders from another country than the buyer's previous one, within five seconds of it.
CREATE MATERIALIZED VIEW country_hops WITH (late_events = 'skip') AS
SELECT buyer_id, count(*) AS hops, max(ts) AS last_seen
FROM (
    SELECT buyer_id, ts, country, lag(country) OVER turns AS last_country, lag(ts) OVER turns AS last_ts
    FROM timed_orders
    WINDOW turns AS (PARTITION BY buyer_id ORDER BY ts, order_id)
) AS steps
WHERE country <> last_country AND ts - last_ts < INTERVAL '5 seconds'
GROUP BY buyer_id;

CREATE SINK hop_alerts FROM country_hops
WITH (connector = 'kafka', brokers = :'brokers', topic = 'hop_alerts', format = 'json', envelope = 'upsert', key = 'buyer_id');
