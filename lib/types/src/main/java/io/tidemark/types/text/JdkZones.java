package io.tidemark.types.text;

import java.time.ZoneId;
import java.time.zone.ZoneRulesProvider;

/** The JDK's time zone rules, by which releases up to 0.3.0 computed what they stored. */
public final class JdkZones {
  private JdkZones() {}

  /** Returns what {@link Zone#rulesVersion} was in those releases, on this JDK. */
  public static String rulesVersion() {
    return ZoneRulesProvider.getVersions("UTC").lastKey();
  }

  /** Returns the same for {@link Zone#rulesChecksum}. */
  public static String rulesChecksum(Zone zone) {
    return ZoneId.getAvailableZoneIds().contains(zone.name())
        ? Zone.checksumOf(ZoneId.of(zone.name()).getRules())
        : zone.rulesChecksum();
  }
}
