package io.tidemark.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.List;

/** Makes the events of {@link SystemRelations#REJECTIONS}. */
public final class Rejections {
  // Parts of reasons. A schema can leave the registry, and the other rules came after 0.2.0.
  public static final String UNKNOWN_SCHEMA = "is not in the registry";
  public static final String TOO_LARGE = "it is too deep or too large";
  public static final String LARGE_SCHEMA = "the event's \"schema\" has over 1 MiB";
  public static final String UNKNOWN_UNIT = "which is not known)";

  private static final List<String> NEW_REASONS =
      List.of(UNKNOWN_SCHEMA, TOO_LARGE, LARGE_SCHEMA, UNKNOWN_UNIT);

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

  /** Returns how the reason begins if a field does not fit its column. */
  public static String ofColumn(Column column) {
    return "column \"" + column.name() + "\": ";
  }

  /**
   * Returns whether a source may once have accepted an event that is rejected for this reason,
   * since its columns, its registry or the rules have changed.
   */
  public static boolean mayBeNew(Relation.Source source, String reason) {
    return NEW_REASONS.stream().anyMatch(reason::contains) || blamesAddedColumn(source, reason);
  }

  private static boolean blamesAddedColumn(Relation.Source source, String reason) {
    return source.columns().stream()
        .skip(source.columns().size() - source.addedValues().size())
        .anyMatch(column -> reason.startsWith(ofColumn(column)));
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
