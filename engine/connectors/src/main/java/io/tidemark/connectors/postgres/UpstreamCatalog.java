package io.tidemark.connectors.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.TableMarks;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.sql.Array;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Asks PostgreSQL's catalog about the tables of one publication. */
record UpstreamCatalog(Connection connection, String publication) {
  /** It is one statement, so that all it says is of one moment. */
  private static final String TABLES =
      """
      SELECT c.oid, c.oid::regclass::text AS name, s.nspname, c.relname, c.relfilenode, c.reltoastrelid, c.relnatts,
        k.oid AS key, k.conkey::int[] AS key_columns, p.oid || '/' || p.xmin AS publication, p.pubviaroot,
        array_remove(ARRAY[CASE WHEN p.puballtables THEN 'all' END, 'table ' || r.oid,
          (SELECT 'schema ' || n.oid || '/' || coalesce(d.xmin::text, '') FROM pg_publication_namespace n
             LEFT JOIN pg_depend d ON d.classid = 'pg_class'::regclass AND d.objid = c.oid
               AND d.refclassid = 'pg_namespace'::regclass
           WHERE n.pnpubid = p.oid AND n.pnnspid = c.relnamespace)], NULL) AS ways,
        CASE
          WHEN c.relkind = 'p' OR c.relispartition THEN 'is partitioned or a partition, and the stream does not show all changes of those'
          WHEN c.relkind <> 'r' THEN 'is not an ordinary table'
          WHEN c.relpersistence <> 'p' THEN 'is unlogged; make it LOGGED'
          WHEN EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid) THEN 'has tables that inherit from it'
          WHEN k.oid IS NULL THEN 'has no primary key; add one'
          WHEN k.condeferrable THEN 'has a deferrable primary key, which cannot identify rows'
          WHEN c.relreplident NOT IN ('d', 'f') THEN 'needs REPLICA IDENTITY DEFAULT or FULL'
          WHEN r.prqual IS NOT NULL THEN 'has a row filter in the publication; publish it whole'
          WHEN r.prattrs IS NOT NULL THEN 'has a column list in the publication; publish it whole'
          WHEN NOT has_table_privilege(c.oid, 'SELECT') THEN 'may not be read (permission denied); GRANT SELECT on it to ' || current_user
          WHEN row_security_active(c.oid) THEN 'has row security, which the stream ignores; give BYPASSRLS to ' || current_user
        END AS obstacle,
        a.attnum, a.attname, a.atttypid, a.atttypmod, a.xmin::text::bigint AS version, a.attgenerated <> '' AS generated,
        (SELECT typname FROM pg_type WHERE oid = a.atttypid) AS type
      FROM pg_class c
        JOIN pg_namespace s ON s.oid = c.relnamespace
        JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
        LEFT JOIN pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p'
        LEFT JOIN pg_publication p ON p.pubname = ?
        LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = c.oid
      WHERE c.oid = ANY (?::oid[])
      ORDER BY c.oid, a.attnum\
      """;

  /**
   * The fields and the labels, with their versions and the oldest first, within each numbered set
   * of types.
   */
  private static final String PARTS =
      """
      WITH RECURSIVE within(number, type) AS (
        SELECT * FROM unnest(?::int[], ?::oid[])
        UNION
        SELECT number, part FROM within JOIN pg_type t ON t.oid = within.type, LATERAL (
          SELECT t.typbasetype UNION ALL SELECT t.typelem
          UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
          UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) parts(part)
        WHERE part >= 16384)
      SELECT ARRAY(SELECT enumtypid || ' ' || enumlabel FROM pg_enum WHERE enumtypid = ANY (types) ORDER BY oid),
        ARRAY(SELECT oid || ' ' || xmin FROM pg_enum WHERE enumtypid = ANY (types) ORDER BY oid),
        ARRAY(SELECT concat_ws(' ', attrelid, attnum, atttypid, atttypmod) FROM pg_type t
          JOIN pg_attribute ON attrelid = t.typrelid AND attnum > 0 WHERE t.oid = ANY (types) ORDER BY 1)
      FROM (SELECT number, array_agg(type) AS types FROM within GROUP BY number) sets
      ORDER BY number\
      """;

  /**
   * For each column of a key: the equality that its index has, and the type on which that works.
   * Neither need be on the search path.
   */
  private static final String EQUALITIES =
      """
      SELECT a.attname, 'OPERATOR(' || o.oprnamespace::regnamespace || '.' || o.oprname || ')',
        format_type(CASE t.typtype WHEN 'd' THEN t.typbasetype ELSE t.oid END, -1)
      FROM pg_index i CROSS JOIN LATERAL unnest(i.indkey::int2[], i.indclass::oid[]) k(attnum, class)
        JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = k.attnum
        JOIN pg_type t ON t.oid = a.atttypid
        JOIN pg_opclass c ON c.oid = k.class
        JOIN pg_amop m ON m.amopfamily = c.opcfamily AND m.amopstrategy = 3
          AND m.amoplefttype = c.opcintype AND m.amoprighttype = c.opcintype
        JOIN pg_operator o ON o.oid = m.amopopr
      WHERE i.indrelid = ?::oid AND i.indisprimary\
      """;

  /** The kind of the relation that has a name, unless that is a given table or a view over it. */
  private static final String NAMESAKE =
      """
      WITH RECURSIVE named AS (
        SELECT c.oid, c.relkind FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        WHERE n.nspname::text = ? AND c.relname::text = ? AND c.relkind IN ('r', 'p', 'f', 'v', 'm')),
      under(oid) AS (
        SELECT oid FROM named
        UNION
        SELECT d.refobjid FROM under JOIN pg_rewrite r ON r.ev_class = under.oid AND r.ev_type = '1'
          JOIN pg_depend d ON d.classid = 'pg_rewrite'::regclass AND d.objid = r.oid
            AND d.refclassid = 'pg_class'::regclass)
      SELECT relkind = 'r' FROM named WHERE NOT EXISTS (SELECT FROM under WHERE oid = ?::oid)\
      """;

  /** A relation that has taken a table's name, and has other rows. */
  record Namesake(boolean isOrdinaryTable) {}

  /** How a query compares a column of a key with a value. */
  record Equality(String column, String operator, String type) {
    String with(String value) {
      return "%s::%s %s %s::%2$s"
          .formatted(Queries.identifier(column), type, operator, Queries.literal(value));
    }
  }

  /**
   * What some tables are like now, by their oids, and the parts of their {@link TableMarks#types}.
   */
  record Survey(Map<Long, UpstreamTable> tables, Map<List<Long>, TypeParts> parts) {}

  /** What the text of values of enums and composite types depends on. */
  record TypeParts(List<String> labels, List<String> labelVersions, List<String> fields) {}

  /** Returns the oid of the table that has the name now, or 0. */
  long oidOf(Relation.SourceTable table) throws SQLException {
    return Queries.number(
        connection,
        """
        SELECT max(c.oid::bigint) FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        WHERE n.nspname::text = ? AND c.relname::text = ?\
        """,
        table.upstreamSchema(),
        table.upstreamName());
  }

  Optional<Namesake> namesakeOf(Relation.SourceTable table, long oid) throws SQLException {
    return Queries.all(
            connection,
            NAMESAKE,
            row -> new Namesake(row.getBoolean(1)),
            table.upstreamSchema(),
            table.upstreamName(),
            oid)
        .stream()
        .findAny();
  }

  /** Returns the oid that a table's last copy had, unless that is gone or has a namesake. */
  long oidOf(Relation.SourceTable table, TableMarks last) throws SQLException {
    UpstreamTable known = tables(List.of(last.oid())).get(last.oid());
    return known != null && known.key() == last.key() && namesakeOf(table, last.oid()).isEmpty()
        ? last.oid()
        : oidOf(table);
  }

  /** Throws if a table's key has a type like regclass, whose text changes without its row. */
  void requireSteadyKey(UpstreamTable table) throws SQLException {
    List<String> unsteady =
        Queries.all(
            connection,
            """
            SELECT a.attname FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
              JOIN pg_type e ON e.oid IN (t.oid, t.typelem)
            WHERE a.attrelid = ?::oid AND a.attnum = ANY (?::int[])
              AND e.typoutput::oid < 16384 AND e.typoutput::text LIKE 'reg%'\
            """,
            row -> row.getString(1),
            table.oid(),
            arrayOf(table.keyNumbers()));
    if (!unsteady.isEmpty()) {
      throw table.problem(
          "has the column \"%s\" in its key, which names objects, and the stream does not show when those are renamed; give it the type oid or text"
              .formatted(unsteady.getFirst()));
    }
  }

  List<Equality> equalitiesOf(long oid) throws SQLException {
    return Queries.all(
        connection,
        EQUALITIES,
        row -> new Equality(row.getString(1), row.getString(2), row.getString(3)),
        oid);
  }

  /** Takes two queries at most, however many tables there are. */
  Survey survey(Collection<TableMarks> marks) throws SQLException {
    return new Survey(
        marks.isEmpty() ? Map.of() : tables(marks.stream().map(TableMarks::oid).toList()),
        partsOf(marks.stream().map(TableMarks::types).distinct().toList()));
  }

  UpstreamTable table(long oid, Relation.SourceTable ours) throws SQLException {
    UpstreamTable found = tables(List.of(oid)).get(oid);
    if (found == null) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE,
          "table %s.%s does not exist in PostgreSQL"
              .formatted(ours.upstreamSchema(), ours.upstreamName()));
    }
    return found;
  }

  /** Returns those of some tables that exist, by their oids. */
  private Map<Long, UpstreamTable> tables(Collection<Long> oids) throws SQLException {
    Map<Long, UpstreamTable> tables = new HashMap<>();
    var _ =
        Queries.all(
            connection,
            TABLES,
            row -> {
              long oid = row.getLong("oid");
              if (!tables.containsKey(oid)) {
                tables.put(oid, tableOf(row));
              }
              return requireNonNull(tables.get(oid)).attributes().add(attributeOf(row));
            },
            publication,
            arrayOf(oids));
    return tables;
  }

  private UpstreamTable tableOf(ResultSet row) throws SQLException {
    Array key = row.getArray("key_columns");
    List<String> ways = List.of((String[]) row.getArray("ways").getArray());
    String obstacle = row.getString("obstacle");
    return new UpstreamTable(
        row.getLong("oid"),
        row.getString("name"),
        new QualifiedName(row.getString("nspname"), row.getString("relname")),
        row.getLong("relfilenode"),
        row.getLong("reltoastrelid"),
        row.getInt("relnatts"),
        row.getLong("key"),
        key == null ? List.of() : List.of((Integer[]) key.getArray()),
        requireNonNullElse(row.getString("publication"), ""),
        row.getBoolean("pubviaroot"),
        ways,
        obstacle,
        new ArrayList<>(),
        publication);
  }

  private static UpstreamTable.Attribute attributeOf(ResultSet row) throws SQLException {
    long type = row.getLong("atttypid");
    int modifier = row.getInt("atttypmod");
    return new UpstreamTable.Attribute(
        row.getInt("attnum"),
        new Column(
            row.getString("attname"), UpstreamTypes.of(type, row.getString("type"), modifier)),
        type << Integer.SIZE | Integer.toUnsignedLong(modifier),
        row.getLong("version"),
        row.getBoolean("generated"));
  }

  /** Takes each table's types as {@link TableMarks} has them. */
  Map<List<Long>, TypeParts> partsOf(List<List<Long>> tables) throws SQLException {
    Map<List<Long>, TypeParts> parts = new HashMap<>();
    List<List<Long>> asked = new ArrayList<>();
    List<Integer> numbers = new ArrayList<>();
    List<Long> oids = new ArrayList<>();
    for (List<Long> types : tables) {
      List<Long> own =
          types.stream()
              .map(type -> type >>> Integer.SIZE)
              .filter(oid -> oid >= UpstreamTypes.FIRST_USER_OID)
              .toList();
      if (own.isEmpty()) {
        parts.put(types, new TypeParts(List.of(), List.of(), List.of()));
      } else {
        numbers.addAll(Collections.nCopies(own.size(), asked.size()));
        oids.addAll(own);
        asked.add(types);
      }
    }
    if (!asked.isEmpty()) {
      List<TypeParts> found =
          Queries.all(
              connection,
              PARTS,
              row ->
                  new TypeParts(
                      List.of((String[]) row.getArray(1).getArray()),
                      List.of((String[]) row.getArray(2).getArray()),
                      List.of((String[]) row.getArray(3).getArray())),
              arrayOf(numbers),
              arrayOf(oids));
      for (int i = 0; i < asked.size(); i++) {
        parts.put(asked.get(i), found.get(i));
      }
    }
    return parts;
  }

  /**
   * Returns which transactions a query sees now. The stream can have a commit before that, for long
   * if the commit waits for a standby.
   */
  IntPredicate visibleTransactions() throws SQLException {
    String[] parts =
        Queries.all(connection, "SELECT pg_current_snapshot()::text", row -> row.getString(1))
            .getFirst()
            .split("[:,]", -1);
    int next = (int) Long.parseLong(parts[1]);
    Set<Integer> running =
        Stream.of(parts)
            .skip(2)
            .filter(xid -> !xid.isEmpty())
            .map(xid -> (int) Long.parseLong(xid))
            .collect(Collectors.toSet());
    return xid -> xid - next < 0 && !running.contains(xid);
  }

  private static String arrayOf(Collection<? extends Number> oids) {
    return oids.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
  }
}
