package io.tidemark.plan.catalog;

import java.util.Map;

/** Releases 0.4.0 and 0.5.0 stored a sink as a view with a connector, and its state as options. */
final class OldSinks {
  static final String PAUSED = "paused";
  static final String RESUMES = "resumes";

  private OldSinks() {}

  /** No materialized view can be given this option. */
  static boolean isOne(ViewPurpose purpose, Map<String, String> options) {
    return purpose instanceof ViewPurpose.Materialized && options.containsKey(Sink.CONNECTOR);
  }

  static ViewPurpose purposeIn(Map<String, String> options) {
    return new ViewPurpose.Sending(
        switch (options.get(PAUSED)) {
          case null -> ViewPurpose.Pause.NONE;
          case "after running" -> ViewPurpose.Pause.AFTER_RUNNING;
          default -> ViewPurpose.Pause.MAYBE_SINCE_RESTORE;
        },
        Long.parseLong(options.getOrDefault(RESUMES, "0")));
  }

  static Map<String, String> writtenOf(Map<String, String> options) {
    return OptionValues.changed(options, Map.of(PAUSED, "", RESUMES, ""));
  }
}
