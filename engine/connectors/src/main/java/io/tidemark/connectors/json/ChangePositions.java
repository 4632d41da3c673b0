package io.tidemark.connectors.json;

import static io.tidemark.plan.source.ChangePosition.UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.plan.source.ChangePosition;
import io.tidemark.plan.source.ChangePosition.Role;
import io.tidemark.types.codec.Hashing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the position of a change from the {@code source} of Debezium's event, for PostgreSQL,
 * MySQL, MariaDB, SQL Server, Oracle and MongoDB. What it cannot read is unknown, and so never
 * makes a change pass for a repeat.
 */
final class ChangePositions {
  private static final List<String> LOG_FIELDS =
      List.of("connector", "name", "db", "schema", "table", "server_id");
  private static final Set<String> POSITION_FIELDS =
      Set.of(
          "ts_ms",
          "ts_us",
          "ts_ns",
          "txId",
          "lsn",
          "sequence",
          "gtid",
          "file",
          "pos",
          "commit_lsn",
          "commit_scn",
          "row",
          "change_lsn",
          "scn",
          "ord");

  /** The fields of {@code source} that are read. */
  static final Set<String> FIELDS =
      Stream.concat(LOG_FIELDS.stream(), POSITION_FIELDS.stream())
          .collect(Collectors.toUnmodifiableSet());

  /** Those in which all rows of one snapshot agree. Only the first two give no place alone. */
  private static final List<String> SNAPSHOT_FIELDS =
      List.of("txId", "file", "lsn", "pos", "commit_lsn", "scn");

  /** The field of {@code source} that says which row of a snapshot an event has. */
  static final String MARKER = "snapshot";

  /** The LSN of the commit before the change's transaction, and the change's own. */
  private static final Pattern SEQUENCE =
      Pattern.compile("\\[\\s*\"?(\\d+|null)\"?\\s*,\\s*\"?(\\d+|null)");

  /** A binary log's file, such as {@code binlog.000017}, or a GTID. Both end in a counter. */
  private static final Pattern COUNTED = Pattern.compile("(.{0,255}[.:-])(\\d+)");

  /** Those that fit in 64 bits: a virtual log file, a block and a slot. */
  private static final Pattern SQL_SERVER_LSN =
      Pattern.compile("00(\\p{XDigit}{6}):00(\\p{XDigit}{6}):(\\p{XDigit}{4})");

  /** The numbers of a {@link ChangePosition} that depend on the kind of database. */
  private record Place(int log, long transaction, long commit, long change, long step) {}

  private Map<String, String> fields = Map.of();

  /**
   * Returns null if the event does not say when and where its change was made.
   *
   * @param content a hash of the new row
   * @param readMicros see {@link ChangePosition#readMicros}
   */
  @Nullable ChangePosition of(JsonValue source, String op, long content, long readMicros) {
    Map<String, String> found = new HashMap<>();
    var _ =
        source.forEachField((name, value) -> {
          if (FIELDS.contains(name) || name.equals(MARKER)) {
            found.put(name, value.text());
          }
        });
    ChangePosition position = of(found, op, content, readMicros);
    return position == null || position.isPartial() ? null : position;
  }

  /**
   * Reads any choice of the {@link #FIELDS} and the {@link #MARKER}. Returns null if they give
   * neither time nor place.
   */
  @Nullable ChangePosition of(
      Map<String, String> chosen, String op, long content, long readMicros) {
    fields = chosen;
    long micros = microsIn(this::text);
    int log = LOG_FIELDS.stream().map(this::text).toList().hashCode();
    int table = tableIn(log);
    if (op.equals("r")) {
      return micros == 0 ? null : inSnapshot(log, table, micros, readMicros);
    }
    Place inLog =
        switch (text("connector")) {
          case "postgresql", "mysql", "mariadb", "sqlserver", "oracle", "mongodb", "null" ->
              place(log, micros);
          default -> null;
        };
    Place place = inLog != null ? inLog : atCommit(~log, micros, UNKNOWN);
    if (place == null) {
      return null;
    }
    // Only a binary log needs the commit to name a change. A restart changes PostgreSQL's.
    long commit = has("pos") ? place.commit : UNKNOWN;
    byte[] identity =
        (place.log
                + " "
                + micros
                + " "
                + place.transaction
                + " "
                + commit
                + " "
                + place.change
                + " "
                + place.step
                + " "
                + content)
            .getBytes(UTF_8);
    return new ChangePosition(
        place.log,
        micros,
        place.transaction,
        place.commit,
        place.change,
        place.step,
        Hashing.hash(identity, 0, identity.length),
        inLog == null || micros == 0,
        readMicros,
        ChangePosition.NO_RUN,
        table,
        ChangePosition.NO_SNAPSHOT,
        // MySQL and MongoDB check each row's key at once.
        op.equals("c") && !has("pos") && !has("ord") ? Role.INSERT : Role.NONE);
  }

  private ChangePosition inSnapshot(int log, int table, long micros, long readMicros) {
    String marker = text(MARKER);
    boolean isPlaced =
        !marker.equals("incremental") && SNAPSHOT_FIELDS.stream().skip(2).anyMatch(this::has);
    boolean isLast = marker.equals("last") || marker.equals("last_in_data_collection");
    byte[] place = SNAPSHOT_FIELDS.stream().map(this::text).toList().toString().getBytes(UTF_8);
    return ChangePosition.ofSnapshot(log, micros)
        .readAt(readMicros, ChangePosition.NO_RUN)
        .as(
            table,
            isPlaced ? (int) Hashing.hash(place, 0, place.length) | 1 : ChangePosition.NO_SNAPSHOT,
            isPlaced && isLast ? Role.SNAPSHOT_END : Role.NONE);
  }

  /**
   * Returns a hash of what a table's changes and snapshots share. The snapshots of a binary log
   * name no server. A connector for PostgreSQL or Oracle reads one database, so its own name stands
   * for that, even once the database has been restored under another.
   */
  private int tableIn(int log) {
    boolean namesDatabase =
        has("name")
            && (text("connector").equals("postgresql")
                || fields.containsKey("lsn")
                || fields.containsKey("scn"));
    String ignored = namesDatabase ? "db" : "server_id";
    return has(ignored)
        ? LOG_FIELDS.stream()
            .map(name -> name.equals(ignored) ? "0" : text(name))
            .toList()
            .hashCode()
        : log;
  }

  /** Reads a time from fields' texts, or gives 0. Debezium has had microseconds only since 2.6. */
  static long microsIn(UnaryOperator<String> textOf) {
    return Math.max(
        number(textOf.apply("ts_ns")) / 1000,
        Math.max(number(textOf.apply("ts_us")), 1000 * number(textOf.apply("ts_ms"))));
  }

  /** Flattened events seldom name their connector, but each has fields of its own. */
  private @Nullable Place place(int log, long micros) {
    if (has("pos")) {
      return inBinaryLog(log);
    } else if (has("commit_lsn") || has("change_lsn")) {
      return atCommit(log, sqlServerLsn(text("commit_lsn")), sqlServerLsn(text("change_lsn")));
    } else if (has("commit_scn") || has("scn")) {
      return atCommit(log, number(text("commit_scn")), number(text("scn")));
    } else if (has("ord")) {
      // MongoDB counts its changes anew in each second.
      return micros == 0 ? null : atCommit(log, micros, number(text("ord")));
    }
    return inWriteAheadLog(log);
  }

  private @Nullable Place inWriteAheadLog(int log) {
    Matcher sequence = SEQUENCE.matcher(text("sequence"));
    boolean hasSequence = sequence.lookingAt();
    long lsn = number(hasSequence && !has("lsn") ? sequence.group(2) : text("lsn"));
    long commit = hasSequence ? number(sequence.group(1)) : UNKNOWN;
    return lsn < 0 ? null : new Place(log, number(text("txId")), commit, lsn, UNKNOWN);
  }

  /**
   * With GTIDs, Debezium can go on from another server, whose files have other numbers. So the GTID
   * has to agree. Without them there is only one server, and its log is in the order of commits.
   */
  private @Nullable Place inBinaryLog(int log) {
    Matcher file = COUNTED.matcher(text("file"));
    long fileNumber = file.matches() ? number(file.group(2)) : UNKNOWN;
    long offset = number(text("pos"));
    if (fileNumber >>> (Integer.SIZE - 1) != 0 || offset >>> Integer.SIZE != 0) {
      return null;
    }
    long place = fileNumber << Integer.SIZE | offset;
    Matcher gtid = COUNTED.matcher(text("gtid"));
    boolean hasGtid = gtid.matches();
    int whole = List.of(log, file.group(1), hasGtid ? gtid.group(1) : "").hashCode();
    long counter = hasGtid ? number(gtid.group(2)) : place;
    // The statements of a transaction that MySQL has compressed share a place, and each counts
    // anew.
    long row = text("connector").equals("mariadb") ? number(text("row")) : UNKNOWN;
    return new Place(whole, UNKNOWN, place, counter, row);
  }

  /** Orders changes by their commit and then their own number, or by the one that is known. */
  private static @Nullable Place atCommit(int log, long commit, long own) {
    long first = commit > 0 ? commit : own;
    return first <= 0 ? null : new Place(log, UNKNOWN, commit > 0 ? commit : UNKNOWN, first, own);
  }

  private static long sqlServerLsn(String text) {
    Matcher parts = SQL_SERVER_LSN.matcher(text);
    return parts.matches()
        ? Long.parseUnsignedLong(parts.group(1) + parts.group(2) + parts.group(3), 16)
        : UNKNOWN;
  }

  private boolean has(String name) {
    return !text(name).equals("null");
  }

  private String text(String name) {
    return fields.getOrDefault(name, "null");
  }

  private static long number(String text) {
    try {
      return text.equals("null") ? UNKNOWN : Math.max(UNKNOWN, Long.parseLong(text));
    } catch (NumberFormatException _) {
      return UNKNOWN;
    }
  }
}
