package io.tidemark.plan;

import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;

/** Makes the events of {@link SystemRelations#REJECTIONS}. */
public final class Rejections {
  private Rejections() {}

  public static Batch row(
      String source, int partition, long offset, String reason, String payload) {
    Vector[] row = Batch.vectorsOf(SystemRelations.REJECTIONS.types());
    ((BytesVector) row[0]).add(source);
    ((LongVector) row[1]).add(partition);
    ((LongVector) row[2]).add(offset);
    ((BytesVector) row[3]).add(asText(reason));
    ((BytesVector) row[4]).add(asText(payload));
    return new Batch(row, 1);
  }

  /** PostgreSQL's text cannot hold NUL. */
  private static String asText(String text) {
    return text.replace('\0', '\uFFFD');
  }
}
