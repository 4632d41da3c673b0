-- The fraud team's and finance's rules, which run beside views.sql. The topics rates, hop_alerts and ledger must exist.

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

CREATE SOURCE rates (
    ts      TIMESTAMPTZ,
    country TEXT,
    rate    NUMERIC(12, 6),
    WATERMARK FOR ts AS ts - INTERVAL '10 seconds'
) WITH (connector = 'kafka', brokers = :'brokers', topic = 'rates', format = 'json');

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

-- Sales in dollars, at the rate that held when each was made. It leaves late orders out, so it is not revenue.
CREATE MATERIALIZED VIEW seller_dollars WITH (late_events = 'skip') AS
SELECT o.seller_id, sum(o.quantity * o.unit_price * r.rate) AS dollars
FROM timed_orders AS o
ASOF JOIN rates AS r ON r.country = o.country AND o.ts >= r.ts
WHERE o.kind = 'placed'
GROUP BY o.seller_id;

CREATE MATERIALIZED VIEW closed_minutes AS
SELECT window_start, country, count(*) AS orders,
       approx_count_distinct(buyer_id)                           AS buyers,
       approx_percentile(0.99) WITHIN GROUP (ORDER BY unit_price) AS dear
FROM TUMBLE(timed_orders, ts, INTERVAL '1 minute')
GROUP BY window_start, country
EMIT ON WINDOW CLOSE;

CREATE SINK hop_alerts FROM country_hops
WITH (connector = 'kafka', brokers = :'brokers', topic = 'hop_alerts', format = 'json', envelope = 'upsert', key = 'buyer_id');

CREATE SINK ledger FROM closed_minutes
WITH (connector = 'kafka', brokers = :'brokers', topic = 'ledger', format = 'json', envelope = 'append');
