package io.tidemark.checker.schema;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The checker's tables. All names start with {@code check_}, so it can share a cluster. */
public final class Schema {
  public static final int PARTITIONS = 4;

  /** The partitions of the plain topic, then of the transactional one, then of the upserts. */
  public static final int LOGS = 3 * PARTITIONS;

  public static final int FIRST_UPSERT_LOG = 2 * PARTITIONS;
  public static final int BUCKETS = 512;
  public static final int FIRST_VERSION = 1;

  public static final int GROUPS = 16;
  public static final int TOP = 10;
  public static final int ACCOUNTS = 64;
  public static final int BRANCHES = 8;
  public static final long OPENING_BALANCE = 1_000_000;
  public static final int COUNTERS = 4;
  public static final int ROWS_PER_WRITE = 3;

  static final String EVENTS =
      "(SELECT serial, k, amount FROM check_plain"
          + " UNION ALL SELECT serial, k, amount FROM check_transactional) AS events";
  private static final String GROUPS_FROM_EVENTS =
      "SELECT k %% %1$d AS g, count(*) AS n, sum(amount) AS total FROM %2$s GROUP BY k %% %1$d"
          .formatted(GROUPS, EVENTS);
  private static final String GROUPS_FROM_KEYS =
      "SELECT k %% %1$d AS g, sum(n) AS n, sum(total) AS total FROM check_keys GROUP BY k %% %1$d"
          .formatted(GROUPS);
  private static final String BRANCH_TOTALS =
      "SELECT branch AS g, count(*) AS n, sum(balance) AS total FROM check_accounts GROUP BY branch";

  /** The views that are built during a run take turns: over Kafka, a view and a table. */
  private static final List<String> NEW_VIEWS =
      List.of(GROUPS_FROM_EVENTS, GROUPS_FROM_KEYS, BRANCH_TOTALS);

  private Schema() {}

  /** Returns the statements that remove an earlier run's tables and create this one's. */
  public static List<String> setUp(String brokers, List<String> topics) {
    return List.of(
        "DROP SOURCE IF EXISTS check_plain CASCADE",
        "DROP SOURCE IF EXISTS check_transactional CASCADE",
        "DROP SOURCE IF EXISTS check_upserts CASCADE",
        "DROP TABLE IF EXISTS check_accounts CASCADE",
        "DROP TABLE IF EXISTS check_entries CASCADE",
        "DROP TABLE IF EXISTS check_counters CASCADE",
        source("check_plain", brokers, topics.get(0), false),
        source("check_transactional", brokers, topics.get(1), false),
        source("check_upserts", brokers, topics.get(2), true),
        "CREATE TABLE check_accounts (id bigint PRIMARY KEY, branch bigint, balance bigint)",
        "CREATE TABLE check_counters (id bigint PRIMARY KEY, n bigint)",
        "CREATE TABLE check_entries (writer bigint, seq bigint, part bigint, amount bigint,"
            + " PRIMARY KEY (writer, seq, part))",
        insert("accounts", ACCOUNTS, id -> id + ", " + id % BRANCHES + ", " + OPENING_BALANCE),
        insert("counters", COUNTERS, id -> id + ", 0"),
        view(
            "keys",
            "SELECT k, count(*) AS n, sum(amount) AS total, max(serial) AS latest FROM "
                + EVENTS
                + " GROUP BY k"),
        view("groups", GROUPS_FROM_KEYS),
        view("top", "SELECT k, total FROM check_keys ORDER BY total DESC, k LIMIT " + TOP),
        view("branches", BRANCH_TOTALS),
        view("joined", "SELECT id, n, balance FROM check_keys JOIN check_accounts ON k = id"),
        view(
            "writers",
            "SELECT writer, max(seq) AS seq, count(*) AS n, sum(amount) AS total"
                + " FROM check_entries GROUP BY writer"),
        view(
            "upsert_groups",
            "SELECT k %% %1$d AS g, count(*) AS n, sum(amount) AS total, min(serial) AS oldest FROM check_upserts GROUP BY k %% %1$d"
                .formatted(GROUPS)),
        replaceView(FIRST_VERSION, false),
        "CREATE INDEX ON check_priced (bucket)",
        view(
            "priced_groups",
            "SELECT version, k %% %1$d AS g, sum(n) AS n, sum(total) AS total FROM check_priced GROUP BY version, k %% %1$d"
                .formatted(GROUPS)));
  }

  /**
   * Every row names its version, which also changes its total and its place in the index. It reads
   * either Kafka or a view.
   */
  public static String replaceView(int version, boolean fromKafka) {
    String select =
        "CREATE OR REPLACE MATERIALIZED VIEW check_priced AS SELECT k, %1$d::bigint AS version, (k + %1$d) %% %2$d AS bucket, "
            .formatted(version, BUCKETS);
    return fromKafka
        ? select
            + "count(*) AS n, sum(amount) * %d AS total FROM %s GROUP BY k"
                .formatted(version, EVENTS)
        : select + "n, total * %d AS total FROM check_keys".formatted(version);
  }

  public static String createView(int number) {
    return view("new_" + number, definition(number));
  }

  /** Returns the statement that sends the rows of one of {@link Query#sent}. */
  public static String createSink(Query query, String brokers, String topic) {
    String key =
        switch (query) {
          case ACCOUNTS -> "id";
          case PRICED_GROUPS -> "version, g";
          default -> "g";
        };
    return """
    CREATE SINK %1$s_out FROM %1$s WITH (connector = 'kafka', brokers = '%2$s', topic = '%3$s',
      format = 'json', envelope = 'debezium', key = '%4$s', parallelism = 3)
    """
        .formatted(query.relation(), brokers, topic, key);
  }

  public static String dropView(int number) {
    return "DROP MATERIALIZED VIEW check_new_" + number;
  }

  /** Returns the query on a standing view that a new view must agree with. */
  public static Query twinOfView(int number) {
    return definition(number).equals(BRANCH_TOTALS) ? Query.BRANCHES : Query.GROUPS;
  }

  public static boolean readsKafka(int number) {
    return definition(number).equals(GROUPS_FROM_EVENTS);
  }

  private static String definition(int number) {
    return NEW_VIEWS.get(number % NEW_VIEWS.size());
  }

  private static String source(String name, String brokers, String topic, boolean upserts) {
    return """
    CREATE SOURCE %s (serial bigint, k bigint%s, amount bigint)
    WITH (connector = 'kafka', brokers = '%s', topic = '%s', format = 'json'%s)\
    """
        .formatted(
            name,
            upserts ? " PRIMARY KEY" : "",
            brokers,
            topic,
            upserts ? ", envelope = 'upsert'" : "");
  }

  static String view(String name, String query) {
    return "CREATE MATERIALIZED VIEW check_" + name + " AS " + query;
  }

  private static String insert(String table, int rows, IntFunction<String> row) {
    return IntStream.range(0, rows)
        .mapToObj(row)
        .collect(Collectors.joining("), (", "INSERT INTO check_" + table + " VALUES (", ")"));
  }
}
