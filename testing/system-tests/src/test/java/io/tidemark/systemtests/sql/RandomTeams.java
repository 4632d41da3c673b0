package io.tidemark.systemtests.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes a script for {@link TeamsTest}, in which all names end with its seed. */
final class RandomTeams {
  private static final Pattern HOLE = Pattern.compile("<(\\w+)>");

  private static final Map<String, List<String>> CHOICES =
      Map.ofEntries(
          Map.entry("user", List.of("ann#", "bob#", "cy#", "guest#")),
          Map.entry("team", List.of("red#", "blue#", "all#")),
          Map.entry("role", List.of("<user>", "<team>")),
          Map.entry("grantee", List.of("<role>", "<role>", "<role>", "<role>", "PUBLIC")),
          Map.entry("schema", List.of("red#", "blue#", "red#", "blue#", "ann#")),
          Map.entry("in", List.of("<schema>.", "<schema>.", "")),
          Map.entry("table", List.of("<in>t", "<in>t", "<in>u")),
          Map.entry("view", List.of("<in>v", "<in>w")),
          Map.entry("relation", List.of("<table>", "<table>", "<view>")),
          Map.entry("one", List.of("SELECT", "SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE")),
          Map.entry("rights", List.of("<one>", "<one>, <one>", "ALL")),
          Map.entry("use", List.of("USAGE", "USAGE", "CREATE", "ALL")),
          Map.entry("n", List.of("1", "2", "3", "4", "5")),
          Map.entry("cascade", List.of("", "CASCADE")));

  private static final List<String> BY_ANYBODY =
      """
      CREATE TABLE <table> (k int CONSTRAINT key<key> PRIMARY KEY, n int)
      CREATE TABLE IF NOT EXISTS <table> (k int CONSTRAINT key<key> PRIMARY KEY, n int)
      CREATE VIEW <view> AS SELECT k, n FROM <relation> WHERE k <> <n>
      CREATE OR REPLACE VIEW <view> AS SELECT k, n FROM <table>
      GRANT <rights> ON <relation> TO <grantee>
      GRANT <rights> ON <relation> TO <grantee>, <grantee>
      REVOKE <rights> ON <relation> FROM <grantee>
      GRANT <rights> ON ALL TABLES IN SCHEMA <schema> TO <grantee>
      REVOKE <one> ON ALL TABLES IN SCHEMA <schema> FROM <grantee>
      GRANT <use> ON SCHEMA <schema> TO <grantee>
      GRANT <use> ON SCHEMA <schema> TO <grantee>
      REVOKE <use> ON SCHEMA <schema> FROM <grantee>
      ALTER DEFAULT PRIVILEGES IN SCHEMA <schema> GRANT <rights> ON TABLES TO <grantee>
      ALTER DEFAULT PRIVILEGES FOR ROLE <role> GRANT <rights> ON TABLES TO <grantee>
      ALTER DEFAULT PRIVILEGES REVOKE <one> ON TABLES FROM <grantee>
      GRANT <team> TO <role>
      REVOKE <team> FROM <role>
      ALTER TABLE <relation> OWNER TO <role>
      ALTER TABLE <relation> SET SCHEMA <schema>
      ALTER TABLE <table> RENAME TO u
      ALTER SCHEMA <schema> OWNER TO <role>
      DROP TABLE <table> <cascade>
      DROP VIEW IF EXISTS <view> <cascade>
      SET ROLE <role>
      RESET ROLE
      RESET ROLE
      SET search_path = <schema>, <schema>
      SET search_path = "$user", <schema>
      SELECT * FROM <relation>
      SELECT * FROM <relation>
      SELECT * FROM <view>
      SELECT n FROM <relation> WHERE k = <n>
      SELECT current_user, session_user, current_schema, current_schemas(false)::text
      SELECT pg_has_role('<role>', '<team>', 'member'), pg_has_role('<team>', 'usage')
      SELECT has_schema_privilege('<role>', '<schema>', 'create'), has_schema_privilege('<schema>', 'usage')
      INSERT INTO <table> VALUES (<n>, <n>)
      INSERT INTO <table> VALUES (<n>, <n>) ON CONFLICT DO NOTHING
      INSERT INTO <table> VALUES (<n>, <n>) ON CONFLICT (k) DO UPDATE SET n = <n>
      INSERT INTO <table> SELECT k, n FROM <relation> ON CONFLICT DO NOTHING
      UPDATE <table> SET n = <n>
      UPDATE <table> SET n = n + 1
      DELETE FROM <table> WHERE k = <n>
      DELETE FROM <table>
      TRUNCATE <table>
      """
          .lines()
          .toList();

  /** The usual list counts as none, since PostgreSQL writes it out even for an ignored GRANT. */
  private static final List<String> BY_ADMINISTRATOR =
      """
      ALTER ROLE <role> NOINHERIT
      ALTER ROLE <role> INHERIT
      ALTER ROLE <role> INHERIT
      REASSIGN OWNED BY <role> TO <role>
      SELECT nspname, relname, pg_get_userbyid(relowner), nullif(relacl::text, format('{%s=arwdDxt/%1$s}', relowner::regrole)) FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname IN ('red#', 'blue#', 'ann#')
      SELECT nspname, pg_get_userbyid(nspowner), nullif(nspacl::text, format('{%s=UC/%1$s}', nspowner::regrole)) FROM pg_namespace WHERE nspname IN ('red#', 'blue#', 'ann#')
      SELECT has_table_privilege('<role>', '<relation>', '<one>')
      """
          .lines()
          .toList();

  private final int seed;
  private final Random random;

  RandomTeams(int seed) {
    this.seed = seed;
    random = new Random(seed);
  }

  List<String> script(int length) {
    List<String> lines = new ArrayList<>();
    """
    CREATE ROLE red#; CREATE ROLE blue#; CREATE ROLE all#; CREATE USER guest#
    CREATE USER ann# IN ROLE red#; CREATE USER bob# IN ROLE red#; CREATE USER cy# IN ROLE blue#
    CREATE SCHEMA AUTHORIZATION red#; CREATE SCHEMA AUTHORIZATION blue#; CREATE SCHEMA AUTHORIZATION ann#
    SET ROLE red#; CREATE TABLE t (k int CONSTRAINT key PRIMARY KEY, n int); CREATE VIEW v AS TABLE t
    SET ROLE blue#; CREATE TABLE t (k int PRIMARY KEY, n int); CREATE VIEW v AS TABLE t
    RESET ROLE; SET search_path = red#
    """
        .lines()
        .forEach(sql -> lines.add("tidemark: " + sql));
    lines.addAll(
        Stream.of("ann#", "bob#", "cy#", "guest#")
            .map(user -> user + ": SET search_path = red#, blue#")
            .toList());
    for (int i = 0; i < length; i++) {
      int die = random.nextInt(10);
      lines.add(
          die == 0
              ? "tidemark: RESET ROLE\ntidemark: " + pick(BY_ADMINISTRATOR)
              : (die < 4 ? "tidemark: " : "<user>: ") + pick(BY_ANYBODY));
    }
    lines.add("tidemark: RESET ROLE");
    lines.add("tidemark: " + BY_ADMINISTRATOR.get(4));
    for (String role : List.of("ann#", "bob#", "cy#", "guest#", "red#", "blue#", "all#")) {
      lines.add(
          "tidemark: DROP ROLE %s\ntidemark: DROP OWNED BY %1$s CASCADE\ntidemark: DROP ROLE %1$s"
              .formatted(role));
    }
    return lines.stream()
        .flatMap(line -> filled(settled(line)).replace("#", "_" + seed).lines())
        .toList();
  }

  /**
   * After a change of members, PostgreSQL keeps a session's role, which Tidemark takes away. It
   * also keeps its path, until some schema changes.
   */
  private static String settled(String line) {
    return line.contains("<team> FROM") || line.contains("<team> TO") || line.contains("INHERIT")
        ? Stream.of("tidemark", "ann#", "bob#", "cy#", "guest#")
            .map(user -> "\n" + user + ": RESET ROLE")
            .collect(
                Collectors.joining("", line, "\ntidemark: GRANT USAGE ON SCHEMA public TO PUBLIC"))
        : line;
  }

  private String filled(String text) {
    return HOLE.matcher(text.replace("<key>", String.valueOf(random.nextInt(1 << 30))))
        .replaceAll(hole -> Matcher.quoteReplacement(filled(pick(CHOICES.get(hole.group(1))))));
  }

  private String pick(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }
}
