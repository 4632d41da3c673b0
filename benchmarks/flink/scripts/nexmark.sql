-- The queries of examples/nexmark, in Flink's dialect. Windows use Flink's own
-- operators, which emit each window once and then forget it. Queries without windows read the topics
-- with times as text, which sorts as they do and is far cheaper than Flink's parser.

CREATE TABLE timed_person (
    id BIGINT, name STRING, date_time TIMESTAMP(3), WATERMARK FOR date_time AS date_time
) WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = :'brokers', 'topic' = 'person',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'json');

CREATE TABLE timed_auction (
    seller BIGINT, date_time TIMESTAMP(3), WATERMARK FOR date_time AS date_time
) WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = :'brokers', 'topic' = 'auction',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'json');

CREATE TABLE timed_bid (
    auction BIGINT, bidder BIGINT, price BIGINT, date_time TIMESTAMP(3), extra STRING,
    WATERMARK FOR date_time AS date_time
) WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = :'brokers', 'topic' = 'bid',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'json');

CREATE TABLE auction (
    id BIGINT, item_name STRING, description STRING, initial_bid BIGINT, reserve BIGINT, date_time STRING,
    expires STRING, seller BIGINT, category BIGINT, extra STRING
) WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = :'brokers', 'topic' = 'auction',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'json');

CREATE TABLE bid (
    auction BIGINT, bidder BIGINT, price BIGINT, channel STRING, url STRING, date_time STRING, extra STRING
) WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = :'brokers', 'topic' = 'bid',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'json');

CREATE VIEW q4 AS
SELECT category, avg(top_price) AS mean_price
FROM (
    SELECT a.category, max(b.price) AS top_price
    FROM auction AS a
    JOIN bid AS b ON b.auction = a.id AND b.date_time BETWEEN a.date_time AND a.expires
    GROUP BY a.id, a.category
) AS winners
GROUP BY category;

CREATE VIEW q5 AS
SELECT window_start, auction, bids
FROM (
    SELECT *, row_number() OVER (PARTITION BY window_start, window_end ORDER BY bids DESC) AS place
    FROM (
        SELECT auction, window_start, window_end, count(*) AS bids
        FROM HOP(TABLE timed_bid, DESCRIPTOR(date_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND)
        GROUP BY auction, window_start, window_end
    )
)
WHERE place <= 1;

CREATE VIEW q6 AS
SELECT seller, avg(top_price) AS mean_price
FROM (
    SELECT seller, top_price, row_number() OVER (PARTITION BY seller ORDER BY expires DESC, id DESC) AS place
    FROM (
        SELECT a.id, a.seller, a.expires, max(b.price) AS top_price
        FROM auction AS a
        JOIN bid AS b ON b.auction = a.id AND b.date_time BETWEEN a.date_time AND a.expires
        GROUP BY a.id, a.seller, a.expires
    ) AS winners
) AS ranked
WHERE place <= 10
GROUP BY seller;

CREATE VIEW q7 AS
SELECT auction, price, bidder, date_time, extra
FROM (
    SELECT *, row_number() OVER (PARTITION BY window_start, window_end ORDER BY price DESC) AS place
    FROM TUMBLE(TABLE timed_bid, DESCRIPTOR(date_time), INTERVAL '10' SECOND)
)
WHERE place <= 1;

CREATE VIEW q8 AS
SELECT p.id, p.name, p.window_start
FROM (
    SELECT id, name, window_start, window_end
    FROM TUMBLE(TABLE timed_person, DESCRIPTOR(date_time), INTERVAL '10' SECOND)
    GROUP BY id, name, window_start, window_end
) AS p
JOIN (
    SELECT seller, window_start, window_end
    FROM TUMBLE(TABLE timed_auction, DESCRIPTOR(date_time), INTERVAL '10' SECOND)
    GROUP BY seller, window_start, window_end
) AS a ON a.seller = p.id AND a.window_start = p.window_start AND a.window_end = p.window_end;

CREATE VIEW q9 AS
SELECT id, item_name, description, initial_bid, reserve, date_time, expires, seller, category, extra,
       auction, bidder, price, bid_date_time, bid_extra
FROM (
    SELECT a.*, b.auction, b.bidder, b.price, b.date_time AS bid_date_time, b.extra AS bid_extra,
           row_number() OVER (PARTITION BY a.id ORDER BY b.price DESC, b.date_time) AS place
    FROM auction AS a
    JOIN bid AS b ON b.auction = a.id AND b.date_time BETWEEN a.date_time AND a.expires
) AS ranked
WHERE place <= 1;

CREATE VIEW q11 AS
SELECT bidder, count(*) AS bids,
       SESSION_START(date_time, INTERVAL '10' SECOND) AS session_start,
       SESSION_END(date_time, INTERVAL '10' SECOND) AS session_end
FROM timed_bid
GROUP BY bidder, SESSION(date_time, INTERVAL '10' SECOND);

CREATE VIEW q15 AS
SELECT substring(date_time, 1, 10) AS bid_day,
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
GROUP BY substring(date_time, 1, 10);

CREATE VIEW q16 AS
SELECT channel, substring(date_time, 1, 10) AS bid_day, max(substring(date_time, 12, 5)) AS bid_minute,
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
GROUP BY channel, substring(date_time, 1, 10);

CREATE VIEW q17 AS
SELECT auction, substring(date_time, 1, 10) AS bid_day,
       count(*) AS bids,
       count(*) FILTER (WHERE price < 10000) AS low_bids,
       count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bids,
       count(*) FILTER (WHERE price >= 1000000) AS high_bids,
       min(price) AS min_price, max(price) AS max_price, avg(price) AS mean_price, sum(price) AS total_price
FROM bid
GROUP BY auction, substring(date_time, 1, 10);

CREATE VIEW q18 AS
SELECT auction, bidder, price, channel, url, date_time, extra
FROM (SELECT *, row_number() OVER (PARTITION BY bidder, auction ORDER BY date_time DESC) AS place FROM bid) AS ranked
WHERE place <= 1;

CREATE VIEW q19 AS
SELECT *
FROM (SELECT *, row_number() OVER (PARTITION BY auction ORDER BY price DESC, date_time) AS place FROM bid) AS ranked
WHERE place <= 10;

-- The queries that neither aggregate nor rank.

CREATE TABLE person (
    id BIGINT, name STRING, city STRING, state STRING
) WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = :'brokers', 'topic' = 'person',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'json');

CREATE TABLE side_input (
    `key` BIGINT, `value` STRING
) WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = :'brokers', 'topic' = 'side_input',
        'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'json');

CREATE VIEW q0 AS
SELECT auction, bidder, price, date_time, extra FROM bid;

CREATE VIEW q1 AS
SELECT auction, bidder, 0.908 * price AS price, date_time, extra FROM bid;

CREATE VIEW q2 AS
SELECT auction, price FROM bid WHERE mod(auction, 123) = 0;

CREATE VIEW q3 AS
SELECT p.name, p.city, p.state, a.id
FROM auction AS a
JOIN person AS p ON p.id = a.seller
WHERE a.category = 10 AND p.state IN ('OR', 'ID', 'CA');

CREATE VIEW q10 AS
SELECT auction, bidder, price, date_time, extra,
       substring(date_time, 1, 10) AS bid_day, substring(date_time, 12, 5) AS bid_minute
FROM bid;

CREATE VIEW q13 AS
SELECT b.auction, b.bidder, b.price, b.date_time, s.`value`
FROM bid AS b
JOIN side_input AS s ON s.`key` = mod(b.auction, 10000);

CREATE VIEW q14 AS
SELECT auction, bidder, 0.908 * price AS price,
       CASE WHEN substring(date_time, 12, 2) BETWEEN '08' AND '18' THEN 'dayTime'
            WHEN substring(date_time, 12, 2) NOT BETWEEN '07' AND '19' THEN 'nightTime'
            ELSE 'otherTime' END AS time_of_day,
       date_time, extra,
       char_length(extra) - char_length(replace(extra, 'c', '')) AS c_count
FROM bid
WHERE 0.908 * price > 1000000 AND 0.908 * price < 50000000;

CREATE VIEW q20 AS
SELECT b.*, a.item_name, a.description, a.initial_bid, a.reserve, a.date_time AS auction_date_time,
       a.expires, a.seller, a.category, a.extra AS auction_extra
FROM bid AS b
JOIN auction AS a ON a.id = b.auction
WHERE a.category = 10;

CREATE VIEW q21 AS
SELECT auction, bidder, price, channel,
       CASE lower(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1' WHEN 'facebook' THEN '2' WHEN 'baidu' THEN '3'
            ELSE split_index(split_index(url, '&channel_id=', 1), '&', 0) END AS channel_id
FROM bid
WHERE position('&channel_id=' IN url) > 0 OR lower(channel) IN ('apple', 'google', 'facebook', 'baidu');

CREATE VIEW q22 AS
SELECT auction, bidder, price, channel,
       split_index(url, '/', 3) AS dir1, split_index(url, '/', 4) AS dir2, split_index(url, '/', 5) AS dir3
FROM bid;
