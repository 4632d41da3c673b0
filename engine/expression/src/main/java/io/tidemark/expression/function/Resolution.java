package io.tidemark.expression.function;

import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.expression.function.kernel.Category;
import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Chooses among functions of one name, built in or a user's, by the steps of the chapter "Type
 * Conversion" in PostgreSQL's manual. A parameter that takes many types is given as unknown.
 *
 * @param parametersOf gives a candidate's parameters
 */
public record Resolution<T>(List<SqlType> arguments, Function<T, List<SqlType>> parametersOf) {
  /** Tells whether the arguments can be passed without a written cast. */
  public boolean fits(T candidate) {
    return parametersOf.apply(candidate).size() == arguments.size()
        && count(candidate, Resolution::converts) == arguments.size();
  }

  /** Returns the best of the candidates that fit. If those are several, the call is ambiguous. */
  public List<T> best(List<T> candidates) {
    List<T> best = candidates.stream().filter(this::fits).toList();
    best = withMost(best, Resolution::isExact);
    best = withMost(best, (from, to) -> isExact(from, to) || isPreferred(from, to));
    best = narrowedByUnknowns(best);
    List<SqlType> known =
        arguments.stream()
            .filter(type -> type.kind() != Kind.UNKNOWN)
            .map(Coercions::unconstrained)
            .distinct()
            .toList();
    if (best.size() < 2 || known.size() != 1) {
      return best;
    }
    Resolution<T> alike =
        new Resolution<>(Collections.nCopies(arguments.size(), known.getFirst()), parametersOf);
    List<T> last = best.stream().filter(alike::fits).toList();
    return last.size() == 1 ? last : best;
  }

  /**
   * An unknown argument is taken for a string if it can be, or else for the only category on offer.
   */
  private List<T> narrowedByUnknowns(List<T> candidates) {
    List<T> narrowed = new ArrayList<>(candidates);
    for (int i = 0; i < arguments.size(); i++) {
      if (arguments.get(i).kind() != Kind.UNKNOWN) {
        continue;
      }
      int position = i;
      Function<T, Kind> kindOf = candidate -> parametersOf.apply(candidate).get(position).kind();
      List<Kind> offered =
          orAll(
              candidates.stream().map(kindOf).toList(),
              kind -> Category.of(kind) == Category.STRING);
      if (offered.stream().map(Category::of).distinct().count() > 1) {
        return candidates;
      }
      List<Kind> chosen = orAll(offered, Category::isPreferred);
      narrowed.removeIf(candidate -> !chosen.contains(kindOf.apply(candidate)));
    }
    return narrowed.isEmpty() ? candidates : narrowed;
  }

  private static List<Kind> orAll(List<Kind> kinds, Predicate<Kind> wanted) {
    return kinds.stream().anyMatch(wanted) ? kinds.stream().filter(wanted).toList() : kinds;
  }

  private static boolean converts(SqlType from, SqlType to) {
    return to.kind() == Kind.UNKNOWN || Coercions.allows(from, to, CastContext.IMPLICIT);
  }

  private static boolean isExact(SqlType from, SqlType to) {
    return (from.element() != null && to.element() != null)
        ? isExact(from.element(), to.element())
        : from.kind() == to.kind()
            && from.kind() != Kind.UNKNOWN
            && from.isPadded() == to.isPadded();
  }

  private static boolean isPreferred(SqlType from, SqlType to) {
    return Category.of(from.kind()) == Category.of(to.kind()) && Category.isPreferred(to.kind());
  }

  private List<T> withMost(List<T> candidates, BiPredicate<SqlType, SqlType> test) {
    int most = candidates.stream().mapToInt(candidate -> count(candidate, test)).max().orElse(0);
    return candidates.stream().filter(candidate -> count(candidate, test) == most).toList();
  }

  /** Counts the arguments that pass a test together with their parameter. */
  private int count(T candidate, BiPredicate<SqlType, SqlType> test) {
    List<SqlType> parameters = parametersOf.apply(candidate);
    int count = 0;
    for (int i = 0; i < parameters.size(); i++) {
      count += test.test(arguments.get(i), parameters.get(i)) ? 1 : 0;
    }
    return count;
  }
}
