package io.tidemark.plan.catalog;

/**
 * How far a source's views have been marked for what its registry shows.
 *
 * @param marked the reads for which views have been marked, until an epoch has struck them off
 * @param ofOldReleases the reads that a release before 0.5.0 may have made, since it noted none
 */
public record SchemaReview(UnfilledReads marked, UnfilledReads ofOldReleases) {
  public static final SchemaReview NONE = new SchemaReview(UnfilledReads.NONE, UnfilledReads.NONE);
}
