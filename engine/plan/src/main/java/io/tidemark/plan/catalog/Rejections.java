package io.tidemark.plan.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;

/** Makes the events of {@link SystemRelations#REJECTIONS}. */
public final class Rejections {
  private static final int MAX_REASON_CHARS = 1024;
  private static final int MAX_PAYLOAD_CHARS = 8192;

  private static final int MAX_CHAR_BYTES = 4;

  private Rejections() {}

  /** Makes the event of a payload in UTF-8, of which only the start is looked at. */
  public static Batch row(
      String source, int partition, long offset, String reason, byte[] payload) {
    int length = Math.min(payload.length, MAX_CHAR_BYTES * (MAX_PAYLOAD_CHARS + 1));
    return row(source, partition, offset, reason, new String(payload, 0, length, UTF_8));
  }

  public static Batch row(
      String source, int partition, long offset, String reason, String payload) {
    Vector[] row = Batch.vectorsOf(SystemRelations.REJECTIONS.types());
    ((BytesVector) row[0]).add(source);
    ((LongVector) row[1]).add(partition);
    ((LongVector) row[2]).add(offset);
    ((BytesVector) row[3]).add(asText(reason, MAX_REASON_CHARS));
    ((BytesVector) row[4]).add(asText(payload, MAX_PAYLOAD_CHARS));
    return new Batch(row, 1);
  }

  /** PostgreSQL's text cannot hold NUL. */
  private static String asText(String text, int maxChars) {
    String kept =
        text.codePointCount(0, text.length()) <= maxChars
            ? text
            : text.substring(0, text.offsetByCodePoints(0, maxChars)) + "...";
    return kept.replace('\0', '\uFFFD');
  }
}
