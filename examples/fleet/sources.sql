-- A ride service: its drivers, their trips, and the reports of their cars. psql fills in :'brokers'.

CREATE SOURCE drivers (
    driver TEXT PRIMARY KEY,
    fleet  TEXT,
    city   TEXT,
    tier   INTEGER
) WITH (connector = 'kafka', brokers = :'brokers', topic = 'drivers', format = 'json', envelope = 'upsert');

CREATE SOURCE trips (
    trip   TEXT,               -- one trip in twenty is sent twice
    ts     TIMESTAMP,
    driver TEXT,
    rider  TEXT,
    city   TEXT,
    zone   INTEGER,
    km     INTEGER,
    fare   NUMERIC(12, 2)
) WITH (connector = 'kafka', brokers = :'brokers', topic = 'trips', format = 'json');

CREATE SOURCE pings (
    ts      TIMESTAMP,
    driver  TEXT,
    city    TEXT,
    state   TEXT,
    battery INTEGER
) WITH (connector = 'kafka', brokers = :'brokers', topic = 'pings', format = 'json');
