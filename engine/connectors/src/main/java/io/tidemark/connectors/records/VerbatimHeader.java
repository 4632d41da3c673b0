package io.tidemark.connectors.records;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header by which a sink says that a row means what it spells, where it could pass for one of
 * Debezium's. Programs hand headers on with records that they have rewritten, so it holds a
 * checksum of the key and the value. See journal/values-with-two-readings.md.
 */
public final class VerbatimHeader {
  public static final String NAME = "tidemark-verbatim";

  private static final ByteBuffer NAME_BYTES = US_ASCII.encode(NAME);

  private VerbatimHeader() {}

  public static byte[] valueFor(byte @Nullable [] key, byte @Nullable [] value) {
    CRC32C checksum = new CRC32C();
    if (key != null) {
      checksum.update(key);
    }
    if (value != null) {
      checksum.update(value);
    }
    return textOf(checksum);
  }

  /** Returns whether a record has the header, and is still as its sink wrote it. */
  static boolean isOn(RawRecord record) {
    RawRecord inLog = record.inLog();
    ByteBuffer header = inLog.mayHaveHeader(NAME_BYTES) ? inLog.header(NAME_BYTES) : null;
    if (header == null) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(inLog.bytes, inLog.keyStart, Math.max(0, inLog.keyLength));
    checksum.update(inLog.bytes, inLog.valueStart, Math.max(0, inLog.valueLength));
    return header.equals(ByteBuffer.wrap(textOf(checksum)));
  }

  private static byte[] textOf(CRC32C checksum) {
    return HexFormat.of().toHexDigits((int) checksum.getValue()).getBytes(US_ASCII);
  }
}
