package io.tidemark.types.text;

import java.time.LocalDateTime;
import java.time.zone.ZoneRulesProvider;
import java.util.Set;

/**
 * Notes, for each thread, that it has read a text which names its zone, and which releases up to
 * 0.3.0 may have read as another instant.
 */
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

  private static final ThreadLocal<Boolean> MET = ThreadLocal.withInitial(() -> false);

  private ShiftedTimes() {}

  /** Returns whether this thread has read such a text since the last {@link #take}. */
  public static boolean wereMet() {
    return MET.get();
  }

  /** Returns the same, and forgets it. */
  public static boolean take() {
    boolean met = wereMet();
    if (met) {
      MET.set(false);
    }
    return met;
  }

  static void note(Zone zone, LocalDateTime local) {
    String name = zone.name();
    if ((local.getYear() >= 2026 && CHANGED_IN_2026.contains(name))
        || (ZoneRulesProvider.getAvailableZoneIds().contains(name)
            && new Zone(name, ZoneRulesProvider.getRules(name, false)).offsetOf(local)
                != zone.offsetOf(local))) {
      MET.set(true);
    }
  }
}
