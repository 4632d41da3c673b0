-- Nexmark's queries, after the definitions at https://github.com/nexmark/nexmark. Each statement is
-- also valid PostgreSQL, which defines the right answer. A window's rows exist from its first event
-- on, and later events correct them.
--
-- q12 is left out. It counts by processing time, and a view is a function of its events alone, so
-- that a replay after a failure gives the same rows.

-- Pass through.
CREATE MATERIALIZED VIEW q0 AS
SELECT auction, bidder, price, date_time, extra FROM bid;

-- Currency conversion.
CREATE MATERIALIZED VIEW q1 AS
SELECT auction, bidder, 0.908 * price AS price, date_time, extra FROM bid;

-- Selection.
CREATE MATERIALIZED VIEW q2 AS
SELECT auction, price FROM bid WHERE auction % 123 = 0;

-- Local item suggestion.
CREATE MATERIALIZED VIEW q3 AS
SELECT p.name, p.city, p.state, a.id
FROM auction AS a
JOIN person AS p ON p.id = a.seller
WHERE a.category = 10 AND p.state IN ('OR', 'ID', 'CA');

-- The average winning price of each category.
CREATE MATERIALIZED VIEW q4 AS
SELECT category, avg(final) AS mean_price
FROM (
    SELECT a.category, max(b.price) AS final
    FROM auction AS a
    JOIN bid AS b ON b.auction = a.id AND b.date_time BETWEEN a.date_time AND a.expires
    GROUP BY a.id, a.category
) AS winners
GROUP BY category;

-- Hot items: the auctions with the most bids in each window of 10 seconds, one every 2 seconds.
CREATE MATERIALIZED VIEW q5 AS
SELECT window_start, auction, bids
FROM (
    SELECT *, rank() OVER (PARTITION BY window_start ORDER BY bids DESC) AS place
    FROM (
        SELECT auction,
               date_bin('2 seconds', date_time, '2000-01-01') - hop * INTERVAL '2 seconds' AS window_start,
               count(*) AS bids
        FROM bid
        CROSS JOIN (VALUES (0), (1), (2), (3), (4)) AS hops (hop)
        GROUP BY 1, 2
    ) AS counted
) AS ranked
WHERE place <= 1;

-- Each seller's average winning price over the last ten auctions.
CREATE MATERIALIZED VIEW q6 AS
SELECT seller, avg(final) AS mean_price
FROM (
    SELECT seller, final, row_number() OVER (PARTITION BY seller ORDER BY expires DESC, id DESC) AS place
    FROM (
        SELECT a.id, a.seller, a.expires, max(b.price) AS final
        FROM auction AS a
        JOIN bid AS b ON b.auction = a.id AND b.date_time BETWEEN a.date_time AND a.expires
        GROUP BY a.id, a.seller, a.expires
    ) AS winners
) AS ranked
WHERE place <= 10
GROUP BY seller;

-- The highest bids of every 10 seconds.
CREATE MATERIALIZED VIEW q7 AS
SELECT auction, price, bidder, date_time, extra
FROM (
    SELECT *, rank() OVER (PARTITION BY date_bin('10 seconds', date_time, '2000-01-01') ORDER BY price DESC) AS place
    FROM bid
) AS ranked
WHERE place <= 1;

-- People who registered and opened an auction in the same 10 seconds.
CREATE MATERIALIZED VIEW q8 AS
SELECT p.id, p.name, p.window_start
FROM (SELECT DISTINCT id, name, date_bin('10 seconds', date_time, '2000-01-01') AS window_start FROM person) AS p
JOIN (SELECT DISTINCT seller, date_bin('10 seconds', date_time, '2000-01-01') AS window_start FROM auction) AS a
  ON a.seller = p.id AND a.window_start = p.window_start;

-- Winning bids.
CREATE MATERIALIZED VIEW q9 AS
SELECT id, item_name, description, initial_bid, reserve, date_time, expires, seller, category, extra,
       auction, bidder, price, bid_date_time, bid_extra
FROM (
    SELECT a.*, b.auction, b.bidder, b.price, b.date_time AS bid_date_time, b.extra AS bid_extra,
           row_number() OVER (PARTITION BY a.id ORDER BY b.price DESC, b.date_time) AS place
    FROM auction AS a
    JOIN bid AS b ON b.auction = a.id AND b.date_time BETWEEN a.date_time AND a.expires
) AS ranked
WHERE place <= 1;

-- All bids, filed by day and minute. They go to a table, where the original writes files.
CREATE MATERIALIZED VIEW q10 AS
SELECT auction, bidder, price, date_time, extra,
       date_time::date AS day, date_trunc('minute', date_time) AS minute
FROM bid;

-- User sessions, which a pause of over 10 seconds ends. No such pause fits into a slice of 10
-- seconds, so each slice belongs as a whole to the latest session that has begun.
CREATE MATERIALIZED VIEW q11 AS
WITH slices AS (
    SELECT bidder, date_bin('10 seconds', date_time, '2000-01-01') AS slice,
           count(*) AS bids, min(date_time) AS first_bid, max(date_time) AS last_bid
    FROM bid
    GROUP BY 1, 2
), starts AS (
    SELECT bidder, first_bid AS session_start
    FROM slices AS s
    WHERE NOT EXISTS (
        SELECT 1 FROM slices AS earlier
        WHERE earlier.bidder = s.bidder
          AND earlier.slice < s.slice AND earlier.last_bid >= s.first_bid - INTERVAL '10 seconds')
)
SELECT bidder, sum(bids) AS bids, session_start, max(last_bid) + INTERVAL '10 seconds' AS session_end
FROM (
    SELECT bidder, bids, last_bid, max(session_start) AS session_start
    FROM slices
    JOIN starts USING (bidder)
    WHERE session_start <= first_bid
    GROUP BY bidder, bids, last_bid
) AS placed
GROUP BY bidder, session_start;

-- A join with a bounded side input.
CREATE MATERIALIZED VIEW q13 AS
SELECT b.auction, b.bidder, b.price, b.date_time, s.value
FROM bid AS b
JOIN side_input AS s ON s.key = b.auction % 10000;

-- Calculation.
CREATE MATERIALIZED VIEW q14 AS
SELECT auction, bidder, 0.908 * price AS price,
       CASE WHEN extract(hour FROM date_time) BETWEEN 8 AND 18 THEN 'dayTime'
            WHEN extract(hour FROM date_time) NOT BETWEEN 7 AND 19 THEN 'nightTime'
            ELSE 'otherTime' END AS time_of_day,
       date_time, extra,
       length(extra) - length(replace(extra, 'c', '')) AS c_count
FROM bid
WHERE 0.908 * price > 1000000 AND 0.908 * price < 50000000;

-- Bidding statistics of each day.
CREATE MATERIALIZED VIEW q15 AS
SELECT date_time::date AS day,
       count(*) AS bids,
       count(*) FILTER (WHERE price < 10000) AS low_bids,
       count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bids,
       count(*) FILTER (WHERE price >= 1000000) AS high_bids,
       count(DISTINCT bidder) AS bidders,
       count(DISTINCT bidder) FILTER (WHERE price < 10000) AS low_bidders,
       count(DISTINCT bidder) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bidders,
       count(DISTINCT bidder) FILTER (WHERE price >= 1000000) AS high_bidders,
       count(DISTINCT auction) AS auctions,
       count(DISTINCT auction) FILTER (WHERE price < 10000) AS low_auctions,
       count(DISTINCT auction) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_auctions,
       count(DISTINCT auction) FILTER (WHERE price >= 1000000) AS high_auctions
FROM bid
GROUP BY 1;

-- Bidding statistics of each channel and day.
CREATE MATERIALIZED VIEW q16 AS
SELECT channel, date_time::date AS day, max(date_trunc('minute', date_time)) AS minute,
       count(*) AS bids,
       count(*) FILTER (WHERE price < 10000) AS low_bids,
       count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bids,
       count(*) FILTER (WHERE price >= 1000000) AS high_bids,
       count(DISTINCT bidder) AS bidders,
       count(DISTINCT bidder) FILTER (WHERE price < 10000) AS low_bidders,
       count(DISTINCT bidder) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bidders,
       count(DISTINCT bidder) FILTER (WHERE price >= 1000000) AS high_bidders,
       count(DISTINCT auction) AS auctions,
       count(DISTINCT auction) FILTER (WHERE price < 10000) AS low_auctions,
       count(DISTINCT auction) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_auctions,
       count(DISTINCT auction) FILTER (WHERE price >= 1000000) AS high_auctions
FROM bid
GROUP BY 1, 2;

-- Bidding statistics of each auction and day.
CREATE MATERIALIZED VIEW q17 AS
SELECT auction, date_time::date AS day,
       count(*) AS bids,
       count(*) FILTER (WHERE price < 10000) AS low_bids,
       count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bids,
       count(*) FILTER (WHERE price >= 1000000) AS high_bids,
       min(price) AS min_price, max(price) AS max_price, avg(price) AS mean_price, sum(price) AS total_price
FROM bid
GROUP BY 1, 2;

-- Each bidder's last bid in each auction.
CREATE MATERIALIZED VIEW q18 AS
SELECT auction, bidder, price, channel, url, date_time, extra
FROM (SELECT *, row_number() OVER (PARTITION BY bidder, auction ORDER BY date_time DESC) AS place FROM bid) AS ranked
WHERE place <= 1;

-- The ten highest bids of each auction. The time settles ties, so that there is one right answer.
CREATE MATERIALIZED VIEW q19 AS
SELECT *
FROM (SELECT *, row_number() OVER (PARTITION BY auction ORDER BY price DESC, date_time) AS place FROM bid) AS ranked
WHERE place <= 10;

-- The bids of one category, with their auctions.
CREATE MATERIALIZED VIEW q20 AS
SELECT b.*, a.item_name, a.description, a.initial_bid, a.reserve, a.date_time AS auction_date_time,
       a.expires, a.seller, a.category, a.extra AS auction_extra
FROM bid AS b
JOIN auction AS a ON a.id = b.auction
WHERE a.category = 10;

-- Each bid's channel id.
CREATE MATERIALIZED VIEW q21 AS
SELECT auction, bidder, price, channel,
       CASE lower(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1' WHEN 'facebook' THEN '2' WHEN 'baidu' THEN '3'
            ELSE split_part(split_part(url, '&channel_id=', 2), '&', 1) END AS channel_id
FROM bid
WHERE url LIKE '%&channel\_id=%' OR lower(channel) IN ('apple', 'google', 'facebook', 'baidu');

-- The folders in each bid's URL.
CREATE MATERIALIZED VIEW q22 AS
SELECT auction, bidder, price, channel,
       split_part(url, '/', 4) AS dir1, split_part(url, '/', 5) AS dir2, split_part(url, '/', 6) AS dir3
FROM bid;
