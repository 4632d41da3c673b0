package io.tidemark.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SecretOptions;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/** A PostgreSQL source whose options have been checked. Its methods block. */
public final class PostgresSource {
  private static final Pattern HOST = Pattern.compile("[\\w.-]+|[\\p{XDigit}:.]+");
  private static final Pattern SLOT = Pattern.compile("[a-z0-9_]{1,63}");

  /** For how long a short query may go unanswered. */
  static final Duration PATIENCE = Duration.ofSeconds(15);

  /**
   * Neither the text of values nor the time for a copy may depend on the server's or the login's
   * defaults.
   */
  private static final String SETTINGS =
      """
      SET TimeZone = 'UTC'; SET IntervalStyle = 'postgres'; SET extra_float_digits = 3;
      SET bytea_output = 'hex'; SET search_path = pg_catalog; SET row_security = off;
      SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;
      SET default_transaction_isolation = 'read committed'; SET jit = off;
      SET array_nulls = on;
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('idle_session_timeout', 'transaction_timeout')\
      """;

  final Relation.Source definition;
  final String name;
  final String publication;
  final SlotOptions slot;
  private final String url;
  private final Properties login = new Properties();

  /** Throws a {@link SqlException} if the options are wrong. It contacts nobody. */
  public PostgresSource(Relation.Source source) {
    if (!source.columns().isEmpty()) {
      throw SourceOptions.error(
          "a PostgreSQL source has no columns: leave them out, and CREATE TABLE ... FROM SOURCE");
    }
    definition = source;
    name = source.name();
    slot = SlotOptions.of(source);
    SourceOptions options = new SourceOptions(SlotOptions.written(source.options()));
    var _ = options.text("connector");
    String host = options.text("host");
    if (!HOST.matcher(host).matches()) {
      throw options.invalid("host", "one name or address, without a port");
    }
    url =
        "jdbc:postgresql://%s:%d/%s"
            .formatted(
                host.contains(":") ? "[" + host + "]" : host,
                options.number("port", 5432, 1, 65_535),
                URLEncoder.encode(options.text("database"), UTF_8));
    publication = options.text("publication");
    if (!options.optionalText(SlotOptions.SLOT).map(SLOT.asMatchPredicate()::test).orElse(true)) {
      throw options.invalid(
          SlotOptions.SLOT, "up to 63 lower-case letters, digits and underscores");
    }
    PGProperty.USER.set(login, options.text("user"));
    // Without these the driver would log in by the node's own files.
    PGProperty.PASSWORD.set(login, options.optionalText("password").orElse(""));
    PGProperty.GSS_ENC_MODE.set(login, "disable");
    PGProperty.JAAS_LOGIN.set(login, false);
    PemSockets.configure(options, host, login);
    PGProperty.TCP_KEEP_ALIVE.set(login, true);
    PGProperty.CONNECT_TIMEOUT.set(login, 5);
    PGProperty.SOCKET_TIMEOUT.set(login, (int) PATIENCE.toSeconds());
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(login, "10");
    options.refuseUnknown();
  }

  /** Returns a new source with a slot to its name, or throws why it could not be read. */
  public static Relation.Source admit(Relation.Source source) {
    Relation.Source owned = SlotOptions.owned(source, SlotOptions.newOwner());
    PostgresSource upstream = new PostgresSource(owned);
    // Only a login that may replicate gets the second connection.
    try (Connection connection = upstream.connect()) {
      UpstreamServer.of(connection, upstream.publication).requireUsable();
      new Slot(connection, upstream.slot).requireFree();
      upstream.replicate("tidemark").close();
      return owned;
    } catch (SQLException e) {
      throw upstream.failure(e);
    }
  }

  /** Returns the table with its columns and its key, or throws why it cannot be followed. */
  public Relation.SourceTable describe(Relation.SourceTable table) {
    try (Connection connection = connect()) {
      UpstreamCatalog catalog = new UpstreamCatalog(connection, publication);
      UpstreamTable upstream = catalog.table(catalog.oidOf(table), table);
      catalog.requireSteadyKey(upstream);
      return upstream.describe(table);
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  /**
   * Drops the slot of a source that is gone, or has left its address. Returns false if that is
   * worth another try.
   *
   * @param server a slot with a given name is somebody else's on any other
   * @param lsn and so it is if it is further than this
   * @param moved the source at its present address, if it still exists
   */
  public static boolean release(
      Relation.Source source, String server, long lsn, Relation.@Nullable Source moved) {
    if (SlotOptions.of(source).owner() == null
        || SecretOptions.missingFrom(source.options()).isPresent()) {
      return true;
    }
    PostgresSource upstream = new PostgresSource(source);
    try (Connection connection = upstream.connect()) {
      Slot slot = new Slot(connection, upstream.slot);
      if (moved != null && (new PostgresSource(moved).isAt(connection) || slot.isPast(lsn))) {
        return true;
      }
      var _ = slot.ofCopies().take(Long.MAX_VALUE);
      boolean isOurs =
          upstream.slot.givenSlot() == null
              || (UpstreamServer.of(connection, upstream.publication).identity().equals(server)
                  && !slot.isPast(lsn));
      if (isOurs && slot.take(Long.MAX_VALUE)) {
        slot.drop();
      }
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  /** Returns whether a connection leads to its own server, and not just to a copy of that. */
  private boolean isAt(Connection other) throws SQLException {
    try (Connection own = connect()) {
      return UpstreamServer.startedMicros(own) == UpstreamServer.startedMicros(other);
    }
  }

  /** Does {@link #release} on a thread of its own. */
  public static Future<Boolean> beginRelease(
      Relation.Source source, String server, long lsn, Relation.@Nullable Source moved) {
    return new Crew("postgres-release").start(() -> release(source, server, lsn, moved));
  }

  boolean isSpare(Relation.SourceTable table, int column) {
    return SlotOptions.isSpare(definition, table.id(), column);
  }

  Connection connect() throws SQLException {
    Properties properties = (Properties) login.clone();
    PGProperty.APPLICATION_NAME.set(properties, "tidemark");
    return open(properties);
  }

  Connection replicate(String applicationName) throws SQLException {
    Properties properties = (Properties) login.clone();
    PGProperty.APPLICATION_NAME.set(properties, applicationName);
    PGProperty.REPLICATION.set(properties, "database");
    PGProperty.PREFER_QUERY_MODE.set(properties, "simple");
    PGProperty.SOCKET_FACTORY.set(properties, BatchingSockets.class.getName());
    return open(properties);
  }

  private Connection open(Properties properties) throws SQLException {
    Connection connection = requireNonNull(new Driver().connect(url, properties));
    try {
      Wire.guard(connection);
      Queries.run(connection, SETTINGS);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private SqlException failure(SQLException cause) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "source \"%s\" cannot use its database: %s%s"
            .formatted(name, Queries.reasonOf(cause), PemSockets.hintFor(cause)));
  }
}
