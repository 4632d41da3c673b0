package io.tidemark.connectors.marketplace;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;

/** The fields of the marketplace's events. Each is held as a long, which its form interprets. */
public enum EventField {
  ORDER_ID(Form.LARGE_NUMBER),
  TS(Form.MILLIS),
  BUYER_ID(Form.NUMBER),
  SELLER_ID(Form.NUMBER),
  ITEM_ID(Form.NUMBER),
  KIND("placed refunded"),
  ACTION("add remove"),
  QUANTITY(Form.NUMBER),
  UNIT_PRICE(Form.CENTS),
  COUNTRY(
      "AR AT AU BE BR CA CH CL CN CO CZ DE DK EG ES FI FR GB GR HU"
          + " ID IE IN IT JP KR MX NG NL NO NZ PL PT RO SE SG TH TR US ZA"),
  SESSION_ID(Form.HEX),
  WAREHOUSE_ID(Form.NUMBER),
  DELTA(Form.NUMBER);

  /** What a field's long stands for. */
  public enum Form {
    /** An integer of at most 32 bits. */
    NUMBER,
    LARGE_NUMBER,
    /** An instant, in milliseconds since 1970. */
    MILLIS,
    CENTS,
    /** An index into the field's words. */
    WORD,
    /** Text of sixteen hexadecimal digits. */
    HEX
  }

  public static final int HEX_DIGITS = 16;

  private final Form form;
  private final String words;

  EventField(Form form) {
    this.form = form;
    this.words = "";
  }

  EventField(String words) {
    this.form = Form.WORD;
    this.words = words;
  }

  public Form form() {
    return form;
  }

  public String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns, in ASCII, the texts that the values of a {@link Form#WORD} field stand for. */
  public byte[][] words() {
    return Arrays.stream(words.split(" ", -1))
        .map(word -> word.getBytes(StandardCharsets.US_ASCII))
        .toArray(byte[][]::new);
  }

  /** Writes the text of a {@link Form#HEX} value. */
  public static void writeHex(long value, byte[] to, int at) {
    for (int i = 0; i < HEX_DIGITS; i++) {
      to[at + i] = (byte) "0123456789abcdef".charAt((int) (value >>> (60 - 4 * i)) & 15);
    }
  }
}
