package io.tidemark.connectors.json;

import io.tidemark.connectors.avro.Schemas;

/** The zero and the schema's id that a registry's serializer puts before a JSON text. */
public final class RegistryHeader {
  private RegistryHeader() {}

  /** Returns whether the bytes start with a header, as no JSON text does. */
  public static boolean starts(byte[] bytes, int from, int end) {
    return end - from > Schemas.HEADER_BYTES && bytes[from] == 0;
  }

  /** Returns where an object starts that follows a header, and otherwise {@code from}. */
  public static int skipBeforeObject(byte[] bytes, int from, int end) {
    return starts(bytes, from, end) && bytes[from + Schemas.HEADER_BYTES] == '{'
        ? from + Schemas.HEADER_BYTES
        : from;
  }

  /** Returns where the text starts, after the header if there is one. */
  static int skip(byte[] bytes, int from, int end) {
    return starts(bytes, from, end) ? from + Schemas.HEADER_BYTES : from;
  }
}
