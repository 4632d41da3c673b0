package io.tidemark.connectors.decoding;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.source.ReadingOption;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a string holds the bytes for a {@code bytea}, unless it starts with PostgreSQL's "\x". */
public enum BinaryText {
  /** The source does not say. */
  UNKNOWN,
  /** As PostgreSQL reads it, so that most characters stand for themselves. */
  TEXT,
  /** In base64, as Kafka Connect's JSON has the values that Debezium hands it as bytes. */
  BYTES,
  /** In either alphabet. */
  BASE64,
  HEX;

  /** What Debezium sends for a large value that an update has left as it was. */
  public static final String PLACEHOLDER = "__debezium_unavailable_value";

  private static final Pattern HEX_DIGITS = Pattern.compile("[0-9a-f]+|[0-9A-F]+");
  private static final Pattern BASE64_DIGITS =
      Pattern.compile("([A-Za-z0-9+/]+|[A-Za-z0-9_-]+)={0,2}");

  /** As many libraries write bytes, alone or in the object of a Node.js buffer. */
  private static final Pattern NUMBERS =
      Pattern.compile("(\\{\"type\":\"Buffer\",\"data\":)?\\[[-\\d,\\s]*+]}?");

  // Shorter strings are too often words that only happen to be valid in these encodings.
  private static final int TELLING_HEX_CHARS = 8;
  private static final int TELLING_BASE64_CHARS = 16;

  static BinaryText of(SourceOptions options) {

    // All but the first two are the words of Debezium's binary.handling.mode.
    String word =
        options.choice(
            "binary_handling_mode", "unknown", "text", "bytes", "base64", "base64-url-safe", "hex");
    return valueOf(word.replace("-url-safe", "").toUpperCase(Locale.ROOT));
  }

  /** Returns the modes that a source has had before. */
  static Set<BinaryText> formerOf(SourceOptions options) {
    String list =
        options.optionalText(ReadingOption.BINARY_HANDLING_MODE.formerOption()).orElse("");
    return Stream.of(values())
        .filter(mode -> list.toUpperCase(Locale.ROOT).contains(mode.name()))
        .collect(Collectors.toSet());
  }

  /** Throws if a string plainly has an encoding that the source had before this one. */
  public void checkIsNotOf(Set<BinaryText> former, String text) {
    boolean seemsHex =
        former.contains(HEX) && this != HEX && isHex(text) && text.length() >= TELLING_HEX_CHARS;
    boolean seemsBase64 =
        (former.contains(BASE64) || former.contains(BYTES))
            && this == TEXT
            && isBase64(text)
            && (text.endsWith("=") || text.length() >= TELLING_BASE64_CHARS);
    if ((seemsHex || seemsBase64) && !text.equals(PLACEHOLDER)) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "the string seems to be encoded as binary_handling_mode said before it was changed: if it is not, set former_binary_handling_modes = ''");
    }
  }

  /** Returns whether some mode reads a string as other bytes than its own. */
  public static boolean mayBeEncoded(String text) {
    return !text.isEmpty()
        && !text.equals(PLACEHOLDER)
        && (HEX.tryToDecode(text) != null || BASE64.tryToDecode(text) != null);
  }

  public static boolean isHex(String text) {
    return text.length() % 2 == 0 && HEX_DIGITS.matcher(text).matches();
  }

  private static boolean isBase64(String text) {
    int rest = text.length() % 4;
    boolean mayLackPadding = rest > 1 && text.length() >= TELLING_BASE64_CHARS;
    return (rest == 0 || mayLackPadding) && BASE64_DIGITS.matcher(text).matches();
  }

  /** Throws if a value is a list of numbers, which no mode reads as such. */
  public void checkIsNoList(String text) {
    if (this == UNKNOWN && NUMBERS.matcher(text).matches()) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "a bytea does not read a list of numbers: declare the column as jsonb, or keep the"
              + " list's text with binary_handling_mode = 'text'");
    }
  }

  /** Returns a string's bytes, or null if it is to be read as PostgreSQL would. */
  public byte @Nullable [] decode(String text) {
    byte[] bytes = tryToDecode(text);
    if (bytes == null && this != UNKNOWN && this != TEXT) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "the string is not encoded as the option binary_handling_mode says");
    }
    return bytes;
  }

  private byte @Nullable [] tryToDecode(String text) {
    try {
      return switch (this) {
        case UNKNOWN, TEXT -> null;
        case HEX -> HexFormat.of().parseHex(text, text.startsWith("0x") ? 2 : 0, text.length());
        case BYTES, BASE64 ->
            Base64.getDecoder()
                .decode(
                    text.replace('-', '+').replace('_', '/').replace("\r", "").replace("\n", ""));
      };
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
