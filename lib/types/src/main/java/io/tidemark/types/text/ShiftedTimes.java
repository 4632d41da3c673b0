package io.tidemark.types.text;

import java.time.LocalDateTime;
import java.time.zone.ZoneRulesProvider;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Notices the zones and the texts to which releases up to 0.3.0 may have given other times. */
public final class ShiftedTimes {
  /** These have changed since the rules 2026a. An updated JDK could no longer tell. */
  private static final Set<String> CHANGED_IN_2026 =
      Set.of(
          "Africa/Casablanca",
          "Africa/El_Aaiun",
          "America/Edmonton",
          "America/Inuvik",
          "America/Rainy_River",
          "America/Vancouver",
          "America/Winnipeg",
          "America/Yellowknife",
          "Canada/Central",
          "Canada/Mountain",
          "Canada/Pacific");

  private static final ScopedValue<Runnable> ON_MET = ScopedValue.newInstance();

  /** By name, since rules take long to compare. */
  private static final Map<String, Boolean> HAS_CHANGED = new ConcurrentHashMap<>();

  private ShiftedTimes() {}

  /** Runs some work, and returns whether it has read such a zone or text. */
  public static boolean areMetBy(Runnable work) {
    boolean[] met = {false};
    ScopedValue.where(ON_MET, () -> met[0] = true).run(work);
    return met[0];
  }

  static void note(Zone zone) {
    if (ON_MET.isBound()
        && HAS_CHANGED.computeIfAbsent(
            zone.name(),
            name ->
                CHANGED_IN_2026.contains(name)
                    || !JdkZones.rulesChecksum(zone).equals(zone.rulesChecksum()))) {
      ON_MET.get().run();
    }
  }

  static void note(Zone zone, LocalDateTime local) {
    if (!ON_MET.isBound()) {
      return;
    }
    String name = zone.name();
    if ((local.getYear() >= 2026 && CHANGED_IN_2026.contains(name))
        || (ZoneRulesProvider.getAvailableZoneIds().contains(name)
            && new Zone(name, ZoneRulesProvider.getRules(name, false)).offsetOf(local)
                != zone.offsetOf(local))) {
      ON_MET.get().run();
    }
  }
}
