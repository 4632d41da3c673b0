package io.tidemark.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Keeps count of the views' errors from epoch to epoch. */
public final class ViewErrors {
  /** Messages can hold values, and each commit record lists all causes. */
  private static final int MAX_CONFINED_CAUSES = 4;

  private ViewErrors() {}

  /** Returns an epoch's errors, given those of the epoch before, its changes and its catalog. */
  public static List<ViewError> after(
      List<ViewError> before, List<ViewError> changes, Catalog catalog) {
    Map<List<Object>, ViewError> byCause = new LinkedHashMap<>();
    Map<List<Object>, List<ViewError>> confined = new HashMap<>();
    for (ViewError error :
        Stream.concat(before.stream().flatMap(each -> inherited(each, catalog)), changes.stream())
            .toList()) {
      // A count without an operator is from release 0.1.0, and any operator's rows may end it.
      List<Object> cause = causeOf(error, 0);
      cause = byCause.containsKey(cause) ? cause : causeOf(error, error.operator());
      if (error.confined() && !byCause.containsKey(cause)) {
        List<ViewError> others =
            confined.computeIfAbsent(
                List.of(error.view(), error.operator()), _ -> new ArrayList<>());
        if (others.size() < MAX_CONFINED_CAUSES && error.rows() > 0) {
          others.add(error);
        } else if (!others.isEmpty()) {
          cause = causeOf(others.getLast(), error.operator());
        }
      }
      byCause.merge(cause, error, ViewError::plus);
    }
    return byCause.values().stream()
        .filter(error -> !catalog.suspended().containsKey(error.view()))
        // Release 0.1.0 did not count the confined rows that may now be retracted.
        .filter(error -> error.confined() ? error.rows() > 0 : error.rows() != 0)
        .filter(error -> catalog.find(error.view()).isPresent())
        .toList();
  }

  private static List<Object> causeOf(ViewError error, int operator) {
    return List.of(error.view(), error.state(), error.message(), operator, error.confined());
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
