package io.tidemark.upgrade.log;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.state.LogFormat;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Footprint;
import io.tidemark.plan.catalog.StagedTransaction;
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
final class OldCatalogGuard {
  private OldCatalogGuard() {}

  /**
   * Fails unless a change may be kept.
   *
   * @throws SqlException with the reason for the client that asked for it
   */
  static void check(Catalog before, Catalog after, LogFormat rules) {
    if (rules == LogFormat.REQUESTS_OF_0_2) {
      checkInPairs(before, after);
      return;
    }
    OldSoundness.require(before, after);
    if (before.builds().stream().anyMatch(Build::mayBeWritten)) {
      requireClear(before, OldFootprints.between(before, after));
    }
  }

  /** Returns the catalog in which a transaction's writes may run, or fails if they may not. */
  static Catalog admitWrites(Catalog catalog, Build build, LogFormat rules) {
    StagedTransaction staged = requireNonNull(build.transaction());
    if (rules == LogFormat.REQUESTS_OF_0_2) {
      Catalog after = OldTransactions.advance(catalog, build, StagedTransaction.Phase.WRITING);
      checkInPairs(catalog, after);
      return after;
    }
    OldSoundness.require(catalog, OldTransactions.commit(catalog, build, rules));
    Footprint footprint = OldTransactions.footprintOf(catalog, build);
    requireClear(catalog, footprint);
    return OldTransactions.restaged(
        catalog, build, staged.in(StagedTransaction.Phase.WRITING).withFootprint(footprint));
  }

  /**
   * Gives the transactions that were admitted under {@link LogFormat#REQUESTS_OF_0_2} their
   * footprints.
   */
  static Catalog withFootprints(Catalog catalog) {
    Catalog after = catalog;
    for (Build build : catalog.builds()) {
      StagedTransaction staged = build.transaction();
      if (staged != null
          && build.mayBeWritten()
          && staged.footprint().equals(Footprint.NONE)
          && OldTransactions.tryCommit(catalog, build.id(), LogFormat.REQUESTS_OF_0_3)
              .isPresent()) {
        after =
            OldTransactions.restaged(
                after, build, staged.withFootprint(OldTransactions.footprintOf(catalog, build)));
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
      Optional<Catalog> committed =
          OldTransactions.tryCommit(after, first, LogFormat.REQUESTS_OF_0_2);
      if (committed.isEmpty()
          || writing.stream()
              .anyMatch(second ->
                  !second.equals(first)
                      && OldTransactions.tryCommit(
                              committed.get(), second, LogFormat.REQUESTS_OF_0_2)
                          .isEmpty())) {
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
