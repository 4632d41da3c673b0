package io.tidemark.connectors.json;

import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** Tells the decimals that Debezium writes as text from those in base64, without a schema. */
final class DecimalTexts {
  /** Base64 that is not empty. */
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]+={0,2}");

  private static final Pattern DECIMAL = Pattern.compile("-?\\d+(\\.\\d+)?");
  private static final Pattern DIGITS = Pattern.compile("\\d+");

  private DecimalTexts() {}

  static boolean isPlainlyANumber(String text) {
    return DECIMAL.matcher(text).matches() && !mayBeBase64(text);
  }

  private static boolean mayBeBase64(String text) {
    return text.length() % 4 == 0 && BASE64.matcher(text).matches();
  }

  /**
   * Returns whether a string is both a number and base64, as "1200" is, and nothing says which.
   * Throws if it is only base64.
   */
  static boolean isAmbiguous(String text, BooleanSupplier decimalsAreText) throws UnreadableEvent {
    if (!mayBeBase64(text) || text.equalsIgnoreCase("Infinity")) {
      return false;
    } else if (!DIGITS.matcher(text).matches()) {
      throw new UnreadableEvent(
          "a decimal in base64 has its scale only in the schema: set Kafka Connect's"
              + " schemas.enable to true, or Debezium's decimal.handling.mode to string");
    }
    return !decimalsAreText.getAsBoolean();
  }
}
