-- Nexmark's three streams and its side input. psql fills in :'brokers' (psql -v brokers=host:port).

CREATE SOURCE person (
    id            BIGINT,
    name          TEXT,
    email_address TEXT,
    credit_card   TEXT,
    city          TEXT,
    state         TEXT,
    date_time     TIMESTAMP,
    extra         TEXT
) WITH (connector = 'kafka', brokers = :'brokers', topic = 'person', format = 'json');

CREATE SOURCE auction (
    id          BIGINT,
    item_name   TEXT,
    description TEXT,
    initial_bid BIGINT,
    reserve     BIGINT,
    date_time   TIMESTAMP,
    expires     TIMESTAMP,
    seller      BIGINT,
    category    BIGINT,
    extra       TEXT
) WITH (connector = 'kafka', brokers = :'brokers', topic = 'auction', format = 'json');

CREATE SOURCE bid (
    auction   BIGINT,
    bidder    BIGINT,
    price     BIGINT,
    channel   TEXT,
    url       TEXT,
    date_time TIMESTAMP,
    extra     TEXT
) WITH (connector = 'kafka', brokers = :'brokers', topic = 'bid', format = 'json');

CREATE SOURCE side_input (
    key   BIGINT,
    value TEXT
) WITH (connector = 'kafka', brokers = :'brokers', topic = 'side_input', format = 'json');
