package io.tidemark.plan.ddl;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Footprint;
import io.tidemark.plan.catalog.StagedTransaction;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/**
 * The last check of each change before the coordinators keep it. It must not break the catalog, nor
 * stop a transaction whose writes may have run, since nothing could take those back.
 */
public final class CatalogGuard {
  private CatalogGuard() {}

  /**
   * Fails unless a change may be kept.
   *
   * @throws SqlException with the reason for the client that asked for it
   */
  public static void check(Catalog before, Catalog after) {
    Soundness.require(before, after);
    if (before.builds().stream().anyMatch(Build::mayBeWritten)) {
      requireClear(before, Footprint.between(before, after));
    }
  }

  /** Returns the catalog in which a transaction's writes may run, or fails if they may not. */
  public static Catalog admitWrites(Catalog catalog, Build build) {
    StagedTransaction staged = requireNonNull(build.transaction());
    Soundness.require(catalog, Transactions.commit(catalog, build));
    Footprint footprint = Transactions.footprintOf(catalog, build);
    requireClear(catalog, footprint);
    return Transactions.restaged(
        catalog, build, staged.in(StagedTransaction.Phase.WRITING).withFootprint(footprint));
  }

  private static void requireClear(Catalog catalog, Footprint footprint) {
    for (Build build : catalog.builds()) {
      if (build.mayBeWritten()
          && requireNonNull(build.transaction()).footprint().overlaps(footprint)) {
        throw conflict();
      }
    }
  }

  private static SqlException conflict() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "another transaction is committing a change to the same relations; try again");
  }
}
