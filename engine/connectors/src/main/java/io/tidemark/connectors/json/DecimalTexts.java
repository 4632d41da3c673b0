package io.tidemark.connectors.json;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Judges the strings that Debezium sends for numbers without a schema. Each is either the number's
 * text or its unscaled bytes in base64, and some, such as "1200", could be both. Those are read
 * only if the source's options or the column's last string say which. Safe from any thread.
 */
public final class DecimalTexts {
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]+={0,2}");
  private static final Pattern DIGITS = Pattern.compile("\\d+");

  private final boolean declaredAsText;

  /** The columns whose last string that left no doubt was a number's text. */
  private final Set<String> seenAsText = ConcurrentHashMap.newKeySet();

  public DecimalTexts(boolean declaredAsText) {
    this.declaredAsText = declaredAsText;
  }

  /** Throws unless a column's string is known to be no base64. */
  void check(String column, String text) throws UnreadableEvent {
    if (text.length() % 4 != 0
        || !BASE64.matcher(text).matches()
        || text.equalsIgnoreCase("Infinity")) {
      // Words such as NaN, and the placeholder, come in any mode.
      if (!text.isEmpty() && Character.isDigit(text.charAt(text.length() - 1))) {
        seenAsText.add(column);
      }
    } else if (!DIGITS.matcher(text).matches()) {
      seenAsText.remove(column);
      throw new UnreadableEvent(
          "a decimal in base64 has its scale only in the schema: set Kafka Connect's"
              + " schemas.enable to true, or Debezium's decimal.handling.mode to string");
    } else if (!declaredAsText && !seenAsText.contains(column)) {
      throw new UnreadableEvent(
          Wrappers.quoted(text)
              + " may be a decimal in base64: if Debezium's decimal.handling.mode is string,"
              + " give the source decimal_handling_mode = 'string'");
    }
  }
}
