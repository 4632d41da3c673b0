package io.tidemark.types.text;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Time zones by name, such as Europe/Berlin, with the rules of the Java runtime. */
public final class Zones {
  private static final Map<String, String> NAMES =
      ZoneId.getAvailableZoneIds().stream()
          .collect(Collectors.toUnmodifiableMap(Zones::lower, name -> name));

  private Zones() {}

  public static ZoneId named(String name) {
    String known = NAMES.get(lower(name));
    if (known == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
    }
    return ZoneId.of(known);
  }

  /** Returns how many seconds a local time is ahead of UTC. One that occurs twice is the later. */
  public static long offsetOfLocal(ZoneId zone, LocalDateTime local) {
    return local.toEpochSecond(ZoneOffset.UTC)
        - local.atZone(zone).withLaterOffsetAtOverlap().toEpochSecond();
  }

  private static String lower(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
