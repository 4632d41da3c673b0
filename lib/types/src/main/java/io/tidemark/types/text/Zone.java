package io.tidemark.types.text;

import static io.tidemark.types.Timestamps.MICROS_PER_SECOND;

import io.tidemark.types.Timestamps;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import org.jspecify.annotations.Nullable;

/**
 * A time zone. Instants and local times are both microseconds since 1970. Zones are equal if their
 * names are.
 */
public final class Zone {
  public static final Zone UTC = new Zone("UTC", ZoneOffset.UTC.getRules());

  /** Stands for a zone that is only known later. No time is ever computed in it. */
  public static final Zone OPEN = new Zone("(open)", ZoneOffset.MAX.getRules());

  private final String name;
  private final ZoneRules rules;
  private final boolean utc;

  Zone(String name, ZoneRules rules) {
    this.name = name;
    this.rules = rules;
    utc = rules.isFixedOffset() && rules.getOffset(Instant.EPOCH).equals(ZoneOffset.UTC);
  }

  /** Reads a name such as {@code Europe/Berlin}, or a POSIX rule such as {@code UTC+3}. */
  public static Zone named(String name) {
    return name.equals(UTC.name) ? UTC : ZoneNames.named(name);
  }

  /** Reads the value of SET TIME ZONE, which may also be a number of hours or an interval. */
  public static Zone ofSetting(String value) {
    return ZoneNames.ofSetting(value);
  }

  /** Reads the argument of AT TIME ZONE, which may also be an abbreviation such as {@code PST}. */
  public static Zone ofArgument(String text) {
    return ZoneNames.ofArgument(text);
  }

  /** Returns what SHOW gives, and what {@link #named} reads back. */
  public String name() {
    return name;
  }

  /** Returns what {@link #ofArgument} reads back. */
  public String asArgument() {
    return ZoneNames.asArgument(name);
  }

  /** Returns the release of the rules of all zones. */
  public static String rulesVersion() {
    return ZoneDatabase.version();
  }

  /** Returns a text that differs if the zone's offset does at any time. */
  public String rulesChecksum() {
    return checksumOf(rules);
  }

  /** Shards store the result, so the way to compute it must not change. */
  static String checksumOf(ZoneRules rules) {
    Instant end = Instant.parse("2200-01-01T00:00:00Z");
    long checksum = rules.getOffset(Instant.MIN).getTotalSeconds();
    for (ZoneOffsetTransition change = rules.nextTransition(Instant.MIN);
        change != null && change.getInstant().isBefore(end);
        change = rules.nextTransition(change.getInstant())) {
      checksum =
          31 * (31 * checksum + change.toEpochSecond()) + change.getOffsetAfter().getTotalSeconds();
    }
    return Long.toHexString(checksum);
  }

  /** Tells whether local time is always UTC, whatever the name. */
  public boolean isUtc() {
    return utc;
  }

  /** Returns how many seconds local time is ahead of UTC at an instant. */
  public int offsetAt(long instant) {
    return utc ? 0 : rules.getOffset(second(instant)).getTotalSeconds();
  }

  /**
   * Returns how many seconds a local time is ahead of UTC. As in PostgreSQL, one that occurs twice
   * is the later, and one that is skipped has the offset from before.
   */
  int offsetOf(LocalDateTime local) {
    ZoneOffsetTransition change = rules.getTransition(local);
    ZoneOffset offset =
        change != null && change.isOverlap() ? change.getOffsetAfter() : rules.getOffset(local);
    return offset.getTotalSeconds();
  }

  public long toLocal(long instant) {
    return Timestamps.isFinite(instant) ? shifted(instant, offsetAt(instant)) : instant;
  }

  public long toInstant(long local) {
    return (utc || !Timestamps.isFinite(local))
        ? local
        : shifted(local, -offsetOf(Timestamps.toDateTime(local)));
  }

  private static Instant second(long instant) {
    return Instant.ofEpochSecond(Math.floorDiv(instant, MICROS_PER_SECOND));
  }

  private static long shifted(long timestamp, long seconds) {
    return Timestamps.timestamp(
        Timestamps.dayOf(timestamp),
        Timestamps.microsOfDay(timestamp) + seconds * MICROS_PER_SECOND);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Zone zone && name.equals(zone.name);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public String toString() {
    return name;
  }
}
