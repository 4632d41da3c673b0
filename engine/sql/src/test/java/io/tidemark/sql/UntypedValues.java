package io.tidemark.sql;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Stream;

/** Writes queries in which an untyped value meets columns of two types, in every construct. */
final class UntypedValues {
  /**
   * In these, X is the untyped value, Y is another literal, and A and B are columns of the table
   * {@code mixed}.
   */
  private static final List<String> FORMS =
      List.of(
          "X in (A, B)",
          "X not in (A, B, null)",
          "X in (A, X, B)",
          "X in (A, X, X)",
          "X in (A, Y)",
          "X not in (Y, A, B, Y)",
          "A in (B, X)",
          "A in (X, B, null)",
          "A in (B, A)",
          "A in (X, (select B from mixed))",
          "X in ((select A from mixed), (select B from mixed))",
          "X in ((select A), (select B))",
          "(select X in (A, B))",
          "X in (min(A), min(B))",
          "X in (select A from mixed union all select B from mixed)",
          "X = any (array[A, B])",
          "A = any (array[X, B])",
          "X between A and B",
          "(X) not between symmetric A and B",
          "A between X and B",
          "A between symmetric B and X",
          "case A when X then 1 when B then 2 end",
          "case X when A then 1 when B then 2 end",
          "case when A = B then A when A <> B then X else B end",
          "nullif(X, A)",
          "nullif(A, X)",
          "nullif(A, B)",
          "coalesce(X, A, B)",
          "greatest(A, X, B)",
          "X is distinct from A",
          "(X, X) = (A, B)",
          "(X, A) <= (B, X)",
          "(X, A) is not distinct from (B, X)",
          "(X, 1) in ((A, 2), (B, 1))",
          "(A, 1) in ((X, 1), (B, 2))");

  /** The first literal and {@code respelled} differ only as text. */
  private record Family(List<String> columns, List<String> literals, String respelled) {}

  private static final List<Family> FAMILIES =
      List.of(
          new Family(
              List.of("d", "ts", "tz", "tx"),
              List.of("'2024-03-01 12:00'", "'2024-03-01 06:00'"),
              "'2024-03-01 12:00:00'"),
          new Family(
              List.of("i", "big", "n", "r", "f", "vc"),
              List.of("'16777217'", "'0.1'"),
              "'016777217'"));

  private UntypedValues() {}

  static Stream<String> withLiterals() {
    return FAMILIES.stream().flatMap(family -> queries(family, family.literals));
  }

  static Stream<String> withParameters() {
    return FAMILIES.stream()
        .flatMap(family -> queries(family, List.of("$1")))
        .filter(query -> query.contains("$1"));
  }

  private static Stream<String> queries(Family family, List<String> values) {
    return Lists.cartesianProduct(FORMS, family.columns, family.columns, values).stream()
        .map(parts ->
            parts
                .get(0)
                .replace("A", parts.get(1))
                .replace("B", parts.get(2))
                .replace("Y", family.respelled)
                .replace("X", parts.get(3)))
        .distinct()
        .map("select %s as x from mixed"::formatted);
  }
}
