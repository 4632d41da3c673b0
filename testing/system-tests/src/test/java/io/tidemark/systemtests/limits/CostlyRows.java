package io.tidemark.systemtests.limits;

import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/**
 * Random rows with skew, ties and one time of expiry. The first few thousand may also have large
 * values, or values that views make large. The property {@code costly} says how many.
 */
record CostlyRows(
    int first,
    int count,
    IntUnaryOperator k,
    IntUnaryOperator n,
    IntFunction<String> price,
    IntFunction<String> note,
    IntFunction<String> pattern,
    Instant until,
    String description) {
  static final String COLUMNS =
      "k int, n int, price numeric, note text, pattern text, until timestamptz";
  static final List<String> NAMES = List.of("id", "k", "n", "price", "note", "pattern", "until");

  private static final int COSTLY = Integer.getInteger("costly", 1500);

  /** Returns rows whose ids follow {@code first}. */
  static CostlyRows random(Random random, int first, int count, Instant until) {
    int skew = random.nextInt(4);
    int n = oneOf(random, 0, 8000, 15_000_000);
    String price = oneOf(random, "0.01", "1e1900", "9e131000");
    int length = oneOf(random, 10, 10, 1000, 500_000);
    int longNotes = Math.max(1, COSTLY * 4000 / length);
    int pattern = random.nextInt(3);
    IntUnaryOperator lengths = i -> i <= longNotes ? length : 10;
    return new CostlyRows(
        first,
        count,
        i -> List.of(1, i % 3, i, i % 10 == 0 ? i : 1).get(skew),
        i -> n > 0 && i <= COSTLY ? n : i % 5,
        i -> i <= (price.equals("9e131000") ? 4 : COSTLY) ? price : i + ".25",
        i -> "a".repeat(lengths.applyAsInt(i)) + i,
        i ->
            switch (i <= COSTLY ? pattern : 0) {
              case 0 -> "a%";
              case 1 -> "%" + "a".repeat(lengths.applyAsInt(i) / 2) + "b";
              default -> "a?".repeat(100) + "b";
            },
        until,
        "%d rows with skew %d, n %d, price %s, notes of %d and pattern %d"
            .formatted(count, skew, n, price, length, pattern));
  }

  /** Returns the values of row {@code i}, counted from 1, in the order of {@link #NAMES}. */
  List<String> row(int i) {
    return List.of(
        Integer.toString(first + i),
        Integer.toString(k.applyAsInt(i)),
        Integer.toString(n.applyAsInt(i)),
        price.apply(i),
        note.apply(i),
        pattern.apply(i),
        until.toString());
  }

  @SafeVarargs
  static <T> T oneOf(Random random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
