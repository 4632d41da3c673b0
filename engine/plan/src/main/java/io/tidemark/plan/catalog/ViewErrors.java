package io.tidemark.plan.catalog;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.state.RelationState;
import io.tidemark.plan.state.ViewError;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Keeps count of the views' errors from epoch to epoch. */
public final class ViewErrors {
  /** Messages can hold values, and each commit record lists all causes. */
  private static final int MAX_CAUSES = 4;

  private ViewErrors() {}

  /** Returns an epoch's errors, given those of the epoch before, its changes and its catalog. */
  public static List<ViewError> after(
      List<ViewError> before, List<ViewError> changes, Catalog catalog) {
    Map<List<Object>, ViewError> byCause = new LinkedHashMap<>();
    for (ViewError error :
        Stream.concat(
                before.stream()
                    .filter(each -> !each.kind().isPlanned())
                    .flatMap(each -> inherited(each, catalog)),
                changes.stream())
            .toList()) {
      // A count without an operator is from release 0.1.0, and any operator's rows may end it.
      List<Object> cause = causeOf(error, 0);
      cause = byCause.containsKey(cause) ? cause : causeOf(error, error.operator());
      byCause.merge(cause, error, ViewError::plus);
    }
    return bounded(byCause.values()).stream()
        .filter(error -> catalog.runsOperatorsOf(error.view()))
        // Release 0.1.0 did not count the confined rows that may now be retracted.
        .filter(error -> error.confined() ? error.rows() > 0 : error.rows() != 0)
        .filter(error -> catalog.find(error.view()).isPresent())
        // The upgrade has made marks of these.
        .filter(error -> error.kind() != RelationState.DOUBTED)
        .toList();
  }

  /**
   * Counts the rows of one kind under a few causes. Their total stays exact: a retraction whose
   * cause is not listed is taken from those that are.
   */
  private static List<ViewError> bounded(Collection<ViewError> errors) {
    List<ViewError> kept = new ArrayList<>();
    Map<List<Object>, List<Integer>> positionsByKind = new HashMap<>();
    for (ViewError error : errors) {
      if (!error.isOfRows()) {
        kept.add(error);
      } else if (error.rows() > 0) {
        List<Integer> positions =
            positionsByKind.computeIfAbsent(
                kindOf(error, error.operator()), _ -> new ArrayList<>());
        if (positions.size() < MAX_CAUSES) {
          positions.add(kept.size());
          kept.add(error);
        } else {
          kept.set(positions.getLast(), more(kept.get(positions.getLast()), error.rows()));
        }
      }
    }
    Map<List<Object>, ViewError> unmatched = new LinkedHashMap<>();
    for (ViewError error : errors) {
      if (error.isOfRows() && error.rows() < 0) {
        long left = -error.rows();
        for (int operator : new int[] {error.operator(), 0}) {
          for (int position :
              positionsByKind.getOrDefault(kindOf(error, operator), List.of()).reversed()) {
            long taken = Math.min(left, kept.get(position).rows());
            kept.set(position, more(kept.get(position), -taken));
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

  /**
   * Work that one release has counted must be ended by the next, whatever each of them calls it.
   */
  private static List<Object> causeOf(ViewError error, int operator) {
    return error.passes()
        ? List.of(error.view(), error.kind(), operator)
        : List.of(
            error.view(), error.kind(), error.state(), error.message(), operator, error.confined());
  }

  /** Passes an error of a view that has just been replaced on to the one that kept its operator. */
  private static Stream<ViewError> inherited(ViewError error, Catalog catalog) {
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
                .map(kept ->
                    error.at(
                        heir.id(),
                        kept.operator() + 1,
                        error.confined() || (error.isOfRows() && SkippedRows.areKept(heir)))));
  }
}
