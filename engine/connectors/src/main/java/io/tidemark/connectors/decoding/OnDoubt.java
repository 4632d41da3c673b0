package io.tidemark.connectors.decoding;

import io.tidemark.connectors.SourceOptions;
import java.util.Locale;

/** What a source does at a value that is right only under certain settings of its connector. */
public enum OnDoubt {
  /** Stops before the event, which is read once the option has been changed. */
  STOP,
  /** Keeps the source running and serves nothing doubtful, at the price of the event. */
  REJECT,
  /**
   * Reads the value as it stands, and spares each event a second reading. It is not the default
   * because a value that the connector has lost then passes for data. Choose it once the connector
   * is set up as the manual says. See journal/ambiguous-values.md.
   */
  ACCEPT;

  /** Words a doubt so that it completes "the event at offset 7 …". */
  public static String reasonToStop(String doubt) {
    return "may have lost a value: " + doubt;
  }

  static OnDoubt of(String option, SourceOptions options) {
    return valueOf(options.choice(option, "stop", "reject", "accept").toUpperCase(Locale.ROOT));
  }
}
