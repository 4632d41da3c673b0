package io.tidemark.plan;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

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
  public static void check(Catalog before, Catalog after, Rules rules) {
    if (rules == Rules.V1) {
      checkInPairs(before, after);
      return;
    }
    Soundness.require(before, after);
    if (before.builds().stream().anyMatch(Build::mayBeWritten)) {
      requireClear(before, Footprint.between(before, after));
    }
  }

  /** Returns the catalog in which a transaction's writes may run, or fails if they may not. */
  public static Catalog admitWrites(Catalog catalog, Build build, Rules rules) {
    StagedTransaction staged = requireNonNull(build.transaction());
    if (rules == Rules.V1) {
      Catalog after = Transactions.advance(catalog, build, StagedTransaction.Phase.WRITING);
      checkInPairs(catalog, after);
      return after;
    }
    Soundness.require(catalog, Transactions.commit(catalog, build, rules));
    Footprint footprint = Transactions.footprintOf(catalog, build);
    requireClear(catalog, footprint);
    return Transactions.restaged(
        catalog, build, staged.in(StagedTransaction.Phase.WRITING).covering(footprint));
  }

  /** Gives the transactions that were admitted under {@link Rules#V1} their footprints. */
  public static Catalog withFootprints(Catalog catalog) {
    Catalog after = catalog;
    for (Build build : catalog.builds()) {
      StagedTransaction staged = build.transaction();
      if (staged != null
          && build.mayBeWritten()
          && staged.footprint().equals(Footprint.NONE)
          && Transactions.tryCommit(catalog, build.id(), Rules.CURRENT).isPresent()) {
        after =
            Transactions.restaged(
                after, build, staged.covering(Transactions.footprintOf(catalog, build)));
      }
    }
    return after;
  }

  private static void requireClear(Catalog catalog, Footprint footprint) {
    for (Build build : catalog.builds()) {
      if (build.mayBeWritten()
          && requireNonNull(build.transaction()).footprint().overlaps(footprint)) {
        throw conflict();
      }
    }
  }

  private static void checkInPairs(Catalog before, Catalog after) {
    List<RelationId> writing =
        Stream.concat(before.builds().stream(), after.builds().stream())
            .filter(Build::mayBeWritten)
            .map(Build::id)
            .distinct()
            .toList();
    for (RelationId first : writing) {
      Optional<Catalog> committed = Transactions.tryCommit(after, first, Rules.V1);
      if (committed.isEmpty()
          || writing.stream()
              .anyMatch(second ->
                  !second.equals(first)
                      && Transactions.tryCommit(committed.get(), second, Rules.V1).isEmpty())) {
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
