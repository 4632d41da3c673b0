package io.tidemark.plan.standing;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewError;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Adds up the relations' statuses from epoch to epoch. */
public final class ViewErrors {
  /** Messages can hold values, and each commit record lists all causes. */
  private static final int MAX_CAUSES = 4;

  private ViewErrors() {}

  /** Returns an epoch's statuses, given those of the epoch before, its changes and its catalog. */
  public static List<RelationStatus> after(
      List<RelationStatus> before, List<RelationStatus> changes, Catalog catalog) {
    Map<List<Object>, RelationStatus> byCause = new LinkedHashMap<>();
    for (RelationStatus status :
        Stream.concat(
                RelationStatus.all(RelationStatus.Counted.class, before)
                    .flatMap(each -> inherited(each, catalog)),
                changes.stream())
            .toList()) {
      // A count without an operator is from release 0.1.0, and any operator's rows may end it.
      List<Object> cause = causeOf(status, 0);
      cause = byCause.containsKey(cause) ? cause : causeOf(status, status.operator());
      byCause.merge(
          cause,
          status,
          (sum, change) ->
              sum instanceof RelationStatus.Counted tally
                  ? tally.plus((RelationStatus.Counted) change)
                  : sum);
    }
    return bounded(byCause.values()).stream()
        .filter(status -> catalog.runsOperatorsOf(status.view()))
        .filter(status -> !(status instanceof RelationStatus.Counted tally && tally.isOver()))
        .filter(status -> catalog.find(status.view()).isPresent())
        .toList();
  }

  /**
   * Counts the rows of one kind under a few causes. Their total stays exact: a retraction whose
   * cause is not listed is taken from those that are.
   */
  private static List<RelationStatus> bounded(Collection<RelationStatus> statuses) {
    List<RelationStatus> kept = new ArrayList<>();
    Map<List<Object>, List<Integer>> positionsByKind = new HashMap<>();
    for (RelationStatus status : statuses) {
      if (!(status instanceof ViewError error)) {
        kept.add(status);
      } else if (error.rows() > 0) {
        List<Integer> positions =
            positionsByKind.computeIfAbsent(
                kindOf(error, error.operator()), _ -> new ArrayList<>());
        if (positions.size() < MAX_CAUSES) {
          positions.add(kept.size());
          kept.add(error);
        } else {
          kept.set(
              positions.getLast(), more((ViewError) kept.get(positions.getLast()), error.rows()));
        }
      }
    }
    Map<List<Object>, ViewError> unmatched = new LinkedHashMap<>();
    for (RelationStatus status : statuses) {
      if (status instanceof ViewError error && error.rows() < 0) {
        long left = -error.rows();
        for (int operator : new int[] {error.operator(), 0}) {
          for (int position :
              positionsByKind.getOrDefault(kindOf(error, operator), List.of()).reversed()) {
            ViewError listed = (ViewError) kept.get(position);
            long taken = Math.min(left, listed.rows());
            kept.set(position, more(listed, -taken));
            left -= taken;
          }
        }
        unmatched.merge(
            kindOf(error, error.operator()), more(error, -left - error.rows()), ViewError::plus);
      }
    }
    kept.addAll(unmatched.values());
    return kept;
  }

  /** Only the errors that fail reads need their own code. */
  private static List<Object> kindOf(ViewError error, int operator) {
    return List.of(error.view(), operator, error.confined() ? "confined" : error.state());
  }

  private static ViewError more(ViewError error, long rows) {
    return error.withRows(error.rows() + rows);
  }

  private static List<Object> causeOf(RelationStatus status, int operator) {
    return List.of(
        status.view(),
        status.getClass(),
        status.state(),
        status.message(),
        operator,
        status.confined());
  }

  /** Passes an error of a view that has just been replaced on to the one that kept its operator. */
  private static Stream<RelationStatus.Counted> inherited(
      RelationStatus.Counted error, Catalog catalog) {
    if (catalog.find(error.view()).isPresent()) {
      return Stream.of(error);
    }
    return catalog
        .views()
        .filter(heir ->
            heir.inheritance() != null && heir.inheritance().predecessor().equals(error.view()))
        .flatMap(heir ->
            requireNonNull(heir.inheritance()).kept().stream()
                .filter(kept -> kept.earlierOperator() + 1 == error.operator())
                .map(kept -> error.at(heir.id(), kept.operator() + 1))
                .map(own ->
                    own instanceof ViewError rows && SkippedRows.areKept(heir)
                        ? rows.withConfined(true)
                        : own));
  }
}
