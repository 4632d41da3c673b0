// The pgjdbc side of drivers.py. It prints one line for each probe, which should be the same for PostgreSQL and Tidemark.
import java.io.*;
import java.math.*;
import java.sql.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.Callable;
import org.postgresql.PGConnection;

public class Jdbc {
  static String url, mode;
  static Connection c;
  static int tables;

  static void probe(String name, Callable<Object> work) throws Exception {
    String result;
    try (Connection fresh = DriverManager.getConnection(url + mode)) {
      c = fresh;
      result = "" + work.call();
    } catch (Exception e) {
      result = error(e) + " ## " + e.getMessage();
    }
    System.out.println((mode + " " + name + " => " + result).replace('\n', ' '));
  }

  static String error(Exception e) {
    return "error " + (e instanceof SQLException s ? s.getSQLState() : e.getClass().getSimpleName());
  }

  static String attempt(Callable<Object> work) {
    try {
      return "" + work.call();
    } catch (Exception e) {
      return error(e);
    }
  }

  static Object run(String sql) throws SQLException {
    Statement s = c.createStatement();
    return s.execute(sql) ? rows(s.getResultSet()) : s.getUpdateCount();
  }

  static List<String> rows(ResultSet r) throws SQLException {
    List<String> out = new ArrayList<>();
    while (r.next()) {
      for (int i = 1; i <= r.getMetaData().getColumnCount(); i++) {
        Object v = r.getObject(i);
        out.add(v instanceof byte[] b ? Arrays.toString(b) : v instanceof Array a ? Arrays.deepToString((Object[]) a.getArray()) : "" + v);
      }
    }
    return out;
  }

  static String table(String columns) throws SQLException {
    String name = "j" + tables++;
    run("CREATE TABLE " + name + " (" + columns + ")");
    return name;
  }

  static PreparedStatement bind(PreparedStatement p, Object... values) throws SQLException {
    for (int i = 0; i < values.length; i++) p.setObject(i + 1, values[i]);
    return p;
  }

  /** Often enough that the driver prepares it on the server, and turns to binary values. */
  static Object repeat(String sql, Object... values) throws SQLException {
    Set<Object> seen = new LinkedHashSet<>();
    PreparedStatement p = c.prepareStatement(sql);
    for (int i = 0; i < 7; i++) seen.add(rows(bind(p, values).executeQuery()));
    return seen;
  }

  static Object batch(String sql, int count, java.util.function.IntFunction<Object[]> row) throws SQLException {
    PreparedStatement p = c.prepareStatement(sql);
    for (int i = 0; i < count; i++) bind(p, row.apply(i)).addBatch();
    return attempt(() -> Arrays.stream(p.executeBatch()).sum());
  }

  public static void main(String[] args) throws Exception {
    url = "jdbc:postgresql://127.0.0.1:" + args[0] + "/tidemark?user=tidemark&socketTimeout=30";
    Object[] values = {7, 7L, (short) 7, 0.1f, 0.1, 2.5, 16777217, 9007199254740993L, new BigDecimal("2.50"), new BigDecimal("1E+3"), new BigDecimal("0.1"), "7", "ab ", true,
        Timestamp.valueOf("2027-03-14 02:30:00.1234567"), Timestamp.valueOf("2027-11-07 01:30:00"), java.sql.Date.valueOf("2027-01-04"), Time.valueOf("23:30:00"),
        LocalDate.of(-43, 3, 15), LocalDate.MAX, LocalDateTime.of(2027, 11, 7, 1, 30), OffsetDateTime.parse("2027-01-04T23:30:00.9999996-11:00"), LocalTime.MAX,
        new UUID(-1, 2), new byte[] {0, -1}, new int[] {1, 2}, new long[] {1}, new String[] {"a,", null}, new double[] {0.1}, Double.NaN};
    String[] types = {"int", "bigint", "real", "float8", "numeric", "numeric(6,1)", "text", "char(3)", "varchar(2)", "boolean", "date", "timestamp", "timestamp(0)", "timestamptz",
        "time", "uuid", "bytea", "int[]", "bigint[]", "text[]", "real[]"};
    for (String m : List.of("", "&preferQueryMode=simple", "&stringtype=unspecified&prepareThreshold=-1")) {
      mode = m;
      for (String type : types) {
        probe("create", () -> table("id int PRIMARY KEY, v " + type));
        String t = "j" + (tables - 1);
        for (int i = 0; i < values.length; i++) {
          int id = i;
          probe(type + " takes " + i + " " + values[i].getClass().getSimpleName(), () -> bind(c.prepareStatement("INSERT INTO " + t + " VALUES (?, ?)"), id, values[id]).executeUpdate());
        }
        probe(type + " has", () -> repeat("SELECT id, v, v::text FROM " + t + " ORDER BY id"));
        probe("index", () -> run("CREATE INDEX ON " + t + " (v)"));
        for (int i = 0; i < values.length; i++) {
          Object v = values[i];
          probe(type + " finds " + i + " " + v.getClass().getSimpleName(), () -> attempt(() -> repeat("SELECT id FROM " + t + " WHERE v = ? ORDER BY id", v))
              + attempt(() -> repeat("SELECT count(*) FROM " + t + " WHERE v < ?", v)) + attempt(() -> repeat("SELECT count(*) FROM " + t + " WHERE v IN (?, ?)", v, v)));
        }
      }
    }
    for (String m : List.of("", "&reWriteBatchedInserts=true", "&autosave=always", "&autosave=conservative", "&preferQueryMode=simple", "&preferQueryMode=extendedCacheEverything&prepareThreshold=1")) {
      mode = m;
      for (boolean auto : List.of(true, false)) {
        for (String sql : List.of("INSERT INTO % VALUES (?, 1)", "INSERT INTO % VALUES (?, 1) ON CONFLICT DO NOTHING", "INSERT INTO % AS t VALUES (?, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1",
            "INSERT INTO % AS t VALUES (?, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1 WHERE t.n < 11", "UPDATE % SET n = n - 6 WHERE id = ? AND n >= 6", "DELETE FROM % WHERE id = ?")) {
          for (int keys : List.of(2, 5)) {
            probe("batch " + auto + " " + keys + " " + sql, () -> {
              String t = table("id int PRIMARY KEY, n int");
              run("INSERT INTO " + t + " VALUES (1, 10)");
              c.setAutoCommit(auto);
              String said = batch(sql.replace("%", t), 4, i -> new Object[] {i % keys}) + " " + attempt(() -> { c.setAutoCommit(true); return "ok"; });
              c = DriverManager.getConnection(url);
              try { return said + run("SELECT * FROM " + t + " ORDER BY 1"); } finally { c.close(); }
            });
          }
        }
        probe("long batch with a late duplicate " + auto, () -> {
          String t = table("id int PRIMARY KEY");
          c.setAutoCommit(auto);
          return batch("INSERT INTO " + t + " VALUES (?)", 2000, i -> new Object[] {i % 1900}) + attempt(() -> { c.setAutoCommit(true); return "ok"; }) + run("SELECT count(*) FROM " + t);
        });
      }
      probe("a failed statement, then commit", () -> {
        String t = table("id int PRIMARY KEY");
        c.setAutoCommit(false);
        return run("INSERT INTO " + t + " VALUES (1)") + attempt(() -> run("SELECT 1/0")) + attempt(() -> { c.commit(); return "ok"; }) + run("SELECT count(*) FROM " + t);
      });
      probe("fetch size and max rows", () -> {
        String t = table("id int PRIMARY KEY");
        run("INSERT INTO " + t + " SELECT generate_series(1, 3000)");
        c.setAutoCommit(false);
        Statement a = c.createStatement(), b = c.createStatement();
        a.setFetchSize(7);
        b.setFetchSize(5);
        b.setMaxRows(12);
        ResultSet r = a.executeQuery("SELECT * FROM " + t + " ORDER BY 1");
        return rows(b.executeQuery("SELECT * FROM " + t + " ORDER BY 1")) + "" + run("DELETE FROM " + t + " WHERE id > 5") + rows(r).hashCode();
      });
      probe("max rows of a write", () -> {
        String t = table("id int PRIMARY KEY");
        Statement a = c.createStatement();
        a.setMaxRows(2);
        return rows(a.executeQuery("INSERT INTO " + t + " SELECT generate_series(1, 3000) RETURNING 1")) + "" + run("SELECT count(*) FROM " + t);
      });
      probe("fetch size of a write", () -> {
        String t = table("id int PRIMARY KEY");
        c.setAutoCommit(false);
        Statement a = c.createStatement();
        a.setFetchSize(2);
        a.executeQuery("INSERT INTO " + t + " SELECT generate_series(1, 30000) RETURNING id").close();
        c.commit();
        return run("SELECT count(*) FROM " + t);
      });
      probe("generated keys", () -> {
        String t = table("id int PRIMARY KEY, n int DEFAULT 5");
        PreparedStatement p = c.prepareStatement("INSERT INTO " + t + " (id) VALUES (?)", Statement.RETURN_GENERATED_KEYS);
        for (int i = 0; i < 9; i++) bind(p, i).addBatch();
        p.executeBatch();
        return rows(p.getGeneratedKeys());
      });
      probe("added column", () -> {
        String t = table("id int PRIMARY KEY");
        run("INSERT INTO " + t + " VALUES (1)");
        return repeat("SELECT * FROM " + t + " WHERE id = ?", 1) + "" + run("ALTER TABLE " + t + " ADD COLUMN n int DEFAULT 3") + repeat("SELECT * FROM " + t + " WHERE id = ?", 1);
      });
      probe("zone", () -> repeat("SELECT '2027-01-04 00:00'::timestamptz, ?::date::timestamptz::text", "2027-01-04") + "" + run("SET TIME ZONE 'Asia/Tokyo'")
          + repeat("SELECT '2027-01-04 00:00'::timestamptz, ?::date::timestamptz::text", "2027-01-04"));
      probe("cancelled copy", () -> {
        String t = table("id int PRIMARY KEY");
        var copy = c.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + t + " FROM STDIN");
        copy.writeToCopy("1\n2\n".getBytes(), 0, 4);
        copy.cancelCopy();
        return run("SELECT count(*) FROM " + t) + "" + c.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + t + " FROM STDIN", new StringReader("1\n2"));
      });
      probe("updatable result", () -> {
        String t = table("id int, k int, n int, PRIMARY KEY (id, k)");
        run("INSERT INTO " + t + " VALUES (1, 1, 0), (1, 2, 0)");
        ResultSet r = c.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE).executeQuery("SELECT * FROM " + t + " ORDER BY k");
        r.next();
        r.updateInt("n", 4);
        r.updateRow();
        return run("SELECT * FROM " + t + " ORDER BY k");
      });
      probe("read only", () -> {
        String t = table("id int");
        c.setAutoCommit(false);
        c.setReadOnly(true);
        return run("INSERT INTO " + t + " VALUES (1)");
      });
    }
  }
}
