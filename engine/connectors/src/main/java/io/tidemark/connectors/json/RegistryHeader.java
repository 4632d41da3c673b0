package io.tidemark.connectors.json;

import io.tidemark.connectors.registry.Framed;

/** The zero and the schema's id that a registry's serializer puts before a JSON text. */
public final class RegistryHeader {
  private RegistryHeader() {}

  /** Returns whether the bytes start with a header, as no JSON text does. */
  public static boolean starts(byte[] bytes, int from, int end) {
    return end - from > Framed.ID_PREFIX_BYTES && bytes[from] == 0;
  }

  /** Returns where an object starts that follows a header, and otherwise {@code from}. */
  public static int skipBeforeObject(byte[] bytes, int from, int end) {
    return starts(bytes, from, end) && bytes[from + Framed.ID_PREFIX_BYTES] == '{'
        ? from + Framed.ID_PREFIX_BYTES
        : from;
  }

  /** Returns where the text starts, after the header if there is one. */
  static int skip(byte[] bytes, int from, int end) {
    return starts(bytes, from, end) ? from + Framed.ID_PREFIX_BYTES : from;
  }
}
