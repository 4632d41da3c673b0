package io.tidemark.plan;

import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How far a source's views have been marked for what its registry shows.
 *
 * @param formerNames for each column that a rename has left {@link DecodingNotes#unfilled}, how
 *     many former names its field had when the views were marked
 */
public record SchemaReview(SortedMap<String, Integer> formerNames) {
  public static final SchemaReview NONE = new SchemaReview(new TreeMap<>());
}
