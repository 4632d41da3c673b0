package io.tidemark.gateway.session;

import io.tidemark.gateway.planning.SessionCall;
import io.tidemark.plan.access.SearchPath;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.text.Zone;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The variables of SET and SHOW. Many have one possible value, and exist for drivers' sake. */
public enum Setting {
  READ_EPOCH("read_epoch", ""),
  /**
   * Turns a stale answer into an error; its cost was not measured. It is off because queries then
   * fail through every outage of a source. Turn it on where a stale answer costs more than none.
   * See journal/rising-epochs.md.
   */
  MAX_STALENESS("max_staleness", "0"),
  /** Whether a statement may read sources that are apart. A view has an option of its own. */
  SKEW("skew", "refuse"),
  STATEMENT_TIMEOUT("statement_timeout", "0"),
  APPLICATION_NAME("application_name", ""),
  BYTEA_OUTPUT("bytea_output", "hex"),
  CLIENT_ENCODING("client_encoding", "UTF8"),
  CLIENT_MIN_MESSAGES("client_min_messages", "notice"),
  DATE_STYLE("DateStyle", "ISO, MDY"),
  DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "heap"),
  DEFAULT_TRANSACTION_ISOLATION("default_transaction_isolation", "repeatable read"),
  DEFAULT_TRANSACTION_READ_ONLY("default_transaction_read_only", "off"),
  EXTRA_FLOAT_DIGITS("extra_float_digits", "1"),
  /** An open transaction is a pin, and so must last ten minutes. */
  IDLE_IN_TRANSACTION_SESSION_TIMEOUT("idle_in_transaction_session_timeout", "12min"),
  IN_HOT_STANDBY("in_hot_standby", "off"),
  INTEGER_DATETIMES("integer_datetimes", "on"),
  INTERVAL_STYLE("IntervalStyle", "postgres"),
  JIT("jit", "off"),
  LOCK_TIMEOUT("lock_timeout", "0"),
  MAX_IDENTIFIER_LENGTH("max_identifier_length", "63"),
  ROLE("role", "none"),
  /** No table has policies, so it changes nothing. */
  ROW_SECURITY("row_security", "on"),
  SEARCH_PATH("search_path", SearchPath.DEFAULT),
  SERVER_ENCODING("server_encoding", "UTF8"),
  SERVER_VERSION("server_version", "15.0 (Tidemark)"),
  SERVER_VERSION_NUM("server_version_num", "150000"),
  /** A session starts with the name of its user. */
  SESSION_AUTHORIZATION("session_authorization", ""),
  STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on"),
  SYNCHRONIZE_SEQSCANS("synchronize_seqscans", "off"),
  TIME_ZONE("TimeZone", "UTC"),
  TRANSACTION_ISOLATION("transaction_isolation", "repeatable read"),
  TRANSACTION_READ_ONLY("transaction_read_only", "off");

  /** Those whose values the protocol sends to the client at the start and when they change. */
  public static final List<Setting> REPORTED =
      List.of(
          APPLICATION_NAME,
          CLIENT_ENCODING,
          DATE_STYLE,
          DEFAULT_TRANSACTION_READ_ONLY,
          IN_HOT_STANDBY,
          INTEGER_DATETIMES,
          INTERVAL_STYLE,
          SERVER_ENCODING,
          SERVER_VERSION,
          STANDARD_CONFORMING_STRINGS,
          TIME_ZONE);

  private static final int MAX_VALUE_LENGTH = 256;
  private static final Pattern DURATION =
      Pattern.compile("\\s*(\\d{1,9}(?:\\.\\d{1,9})?)\\s*(|us|ms|s|min|h|d)\\s*");

  private final String sqlName;
  private final String defaultValue;

  Setting(String sqlName, String defaultValue) {
    this.sqlName = sqlName;
    this.defaultValue = defaultValue;
  }

  public static Setting named(String name) {
    return find(name)
        .orElseThrow(() ->
            new SqlException(
                SqlState.UNDEFINED_OBJECT, SessionCall.UNKNOWN_SETTING.formatted(name)));
  }

  public static Optional<Setting> find(String name) {
    return Stream.of(values())
        .filter(setting -> setting.sqlName.equalsIgnoreCase(name))
        .findFirst();
  }

  public String sqlName() {
    return sqlName;
  }

  String defaultValue() {
    return defaultValue;
  }

  /** Returns what SHOW gives after the variable is set to the value, or refuses the value. */
  String accept(String value) {
    require(value.length() <= MAX_VALUE_LENGTH, value);
    return switch (this) {
      case APPLICATION_NAME, CLIENT_MIN_MESSAGES, ROLE, SESSION_AUTHORIZATION -> value;
      case READ_EPOCH -> {
        require(value.matches("\\d{0,18}"), value);
        yield value;
      }
      case MAX_STALENESS, STATEMENT_TIMEOUT, LOCK_TIMEOUT, IDLE_IN_TRANSACTION_SESSION_TIMEOUT -> {
        require(DURATION.matcher(value).matches(), value);
        yield value;
      }
      case SKEW -> {
        require(value.matches("(?i)refuse|allow"), value);
        yield value.toLowerCase(Locale.ROOT);
      }
      case DEFAULT_TRANSACTION_READ_ONLY, TRANSACTION_READ_ONLY, ROW_SECURITY -> {
        require(value.matches("(?i)on|true|yes|1|off|false|no|0"), value);
        yield value.matches("(?i)on|true|yes|1") ? "on" : "off";
      }
      // Bytes pass unchanged for a client that declares no encoding.
      case CLIENT_ENCODING -> only("'?(utf-?8|unicode|sql_ascii)'?", value);
      case DATE_STYLE -> only("iso(, *(mdy|us))?", value);
      case EXTRA_FLOAT_DIGITS -> only("[123]", value);
      case SEARCH_PATH -> {
        var _ = SearchPath.parse(value);
        yield value;
      }
      case TIME_ZONE -> Zone.ofSetting(value).name();
      // A stronger level than the one asked for is always allowed.
      case DEFAULT_TRANSACTION_ISOLATION, TRANSACTION_ISOLATION ->
          only("read (un)?committed|repeatable read", value);
      default -> only(Pattern.quote(defaultValue), value);
    };
  }

  /** Reads an accepted length of time. A bare number is in milliseconds. */
  static Duration duration(String value) {
    Matcher parts = DURATION.matcher(value);
    if (!parts.matches()) {
      throw new InvariantViolation(value + " was accepted as a duration");
    }
    double unitNanos =
        switch (parts.group(2)) {
          case "us" -> 1e3;
          case "s" -> 1e9;
          case "min" -> 60e9;
          case "h" -> 3600e9;
          case "d" -> 86400e9;
          default -> 1e6;
        };
    return Duration.ofNanos(Math.round(Double.parseDouble(parts.group(1)) * unitNanos));
  }

  private String only(String spellings, String value) {
    if (!value.matches("(?i)" + spellings)) {
      throw SqlException.unsupported("setting %s to \"%s\"".formatted(sqlName, value));
    }
    return defaultValue;
  }

  private void require(boolean valid, String value) {
    if (!valid) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\"".formatted(sqlName, value));
    }
  }
}
