package io.tidemark.connectors.json;

import static io.tidemark.plan.ChangePosition.UNKNOWN;

import io.tidemark.plan.ChangePosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the position of a change from the {@code source} of Debezium's event, for PostgreSQL,
 * MySQL, MariaDB, SQL Server and Oracle. What it cannot read is unknown, and so never makes a
 * change pass for a repeat.
 */
final class ChangePositions {
  private static final List<String> LOG_FIELDS =
      List.of("connector", "name", "db", "schema", "table", "server_id");
  private static final Set<String> POSITION_FIELDS =
      Set.of(
          "ts_ms",
          "ts_us",
          "txId",
          "lsn",
          "sequence",
          "gtid",
          "file",
          "pos",
          "commit_lsn",
          "commit_scn");

  /** The LSN of the commit before the change's transaction, and the change's own. */
  private static final Pattern SEQUENCE = Pattern.compile("\"\\[\\s*\\\\\"(\\d+)\\\\\"\\s*,");

  /** A binary log's file, such as {@code binlog.000017}, or a GTID. Both end in a counter. */
  private static final Pattern COUNTED = Pattern.compile("(.{0,255}[.:-])(\\d+)");

  /** Those that fit in 64 bits: a virtual log file, a block and a slot. */
  private static final Pattern SQL_SERVER_LSN =
      Pattern.compile("00(\\p{XDigit}{6}):00(\\p{XDigit}{6}):(\\p{XDigit}{4})");

  private final Map<String, JsonValue> fields = new HashMap<>();

  /** Returns null if the event does not say where its change lies. */
  @Nullable ChangePosition of(JsonValue source, boolean ofSnapshot) {
    fields.clear();
    var _ =
        source.forEachField((name, value) -> {
          if (LOG_FIELDS.contains(name) || POSITION_FIELDS.contains(name)) {
            fields.put(name, value);
          }
        });
    // Debezium has written microseconds only since its release 2.6.
    long micros = Math.max(number(text("ts_us")), 1000 * number(text("ts_ms")));
    if (micros <= 0) {
      return null;
    }
    int log = LOG_FIELDS.stream().map(this::text).toList().hashCode();
    if (ofSnapshot) {
      return ChangePosition.ofSnapshot(log, micros);
    }
    return switch (text("connector")) {
      case "postgresql" -> inWriteAheadLog(log, micros);
      case "mysql", "mariadb" -> inBinaryLog(log, micros);
      case "sqlserver" -> atCommit(log, micros, sqlServerLsn(text("commit_lsn")));
      case "oracle" -> atCommit(log, micros, number(text("commit_scn")));
      default -> null;
    };
  }

  private @Nullable ChangePosition inWriteAheadLog(int log, long micros) {
    long lsn = number(text("lsn"));
    Matcher sequence = SEQUENCE.matcher(field("sequence").asWritten());
    long commit = sequence.lookingAt() ? number(sequence.group(1)) : UNKNOWN;
    return lsn < 0 ? null : new ChangePosition(log, micros, number(text("txId")), commit, lsn);
  }

  /**
   * With GTIDs, Debezium can go on from another server, whose files have other numbers. So the GTID
   * has to agree. Without them there is only one server, and its log is in the order of commits.
   */
  private @Nullable ChangePosition inBinaryLog(int log, long micros) {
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
    return new ChangePosition(whole, micros, UNKNOWN, place, counter);
  }

  /** Orders transactions, but not the changes within one. */
  private static @Nullable ChangePosition atCommit(int log, long micros, long commit) {
    return commit <= 0 ? null : new ChangePosition(log, micros, UNKNOWN, commit, commit);
  }

  private static long sqlServerLsn(String text) {
    Matcher parts = SQL_SERVER_LSN.matcher(text);
    return parts.matches()
        ? Long.parseUnsignedLong(parts.group(1) + parts.group(2) + parts.group(3), 16)
        : UNKNOWN;
  }

  private JsonValue field(String name) {
    return fields.getOrDefault(name, JsonValue.NULL);
  }

  private String text(String name) {
    return field(name).text();
  }

  private static long number(String text) {
    try {
      return text.equals("null") ? UNKNOWN : Math.max(UNKNOWN, Long.parseLong(text));
    } catch (NumberFormatException _) {
      return UNKNOWN;
    }
  }
}
