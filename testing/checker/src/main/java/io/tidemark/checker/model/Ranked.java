package io.tidemark.checker.model;

import static io.tidemark.checker.schema.Rankings.HIGH;
import static io.tidemark.checker.schema.Rankings.LOW;
import static io.tidemark.checker.schema.Rankings.PAGE;
import static io.tidemark.checker.schema.Rankings.RARE;

import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Rankings;
import io.tidemark.checker.schema.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The answers from {@link Rankings}' indexes and leaderboards, found by sorting all rows. */
final class Ranked {
  private static final int KEY = 0;
  private static final int AMOUNT = 1;
  private static final Comparator<long[]> BY_KEY = Comparator.comparingLong(row -> row[KEY]);
  private static final Comparator<long[]> BY_AMOUNT = Comparator.comparingLong(row -> row[AMOUNT]);
  private static final Comparator<long[]> RISING = BY_AMOUNT.thenComparing(BY_KEY);
  private static final Comparator<long[]> BEST_FIRST = BY_AMOUNT.reversed().thenComparing(BY_KEY);

  private Ranked() {}

  static List<long[]> rows(Query query, EventTotals events) {
    Stream<long[]> upserts =
        events.upserts().rows().stream().map(row -> new long[] {row[0], row[2]});
    return switch (query) {
      case PAGE_FORWARD -> first(PAGE, RISING, upserts.filter(row -> row[AMOUNT] >= LOW));
      case PAGE_BACKWARD ->
          first(PAGE, RISING.reversed(), upserts.filter(row -> row[AMOUNT] < LOW));
      case LABELS_BETWEEN ->
          withFiller(
              copies(upserts)
                  .filter(row -> hasLabel(row) && row[AMOUNT] >= LOW && row[AMOUNT] < HIGH)
                  .toList());
      case LAST_LABELS -> withFiller(first(2 * PAGE, byLabel().reversed(), copies(upserts)));
      case LAST_OF_GROUP ->
          withFiller(
              first(PAGE, BEST_FIRST.reversed(), copies(upserts).filter(row -> group(row) == 1)));
      case LEADERS -> first(Schema.TOP, BEST_FIRST, upserts);
      case GROUP_LEADERS -> groupLeaders(upserts);
      case WINNERS ->
          first(
              Schema.TOP,
              BEST_FIRST,
              events.keys().stream()
                  .map(row -> new long[] {row[0], row[2] - Rankings.STAKE * row[1]}));
      default -> throw new IllegalArgumentException(query + " reads no ranking");
    };
  }

  private static List<long[]> groupLeaders(Stream<long[]> upserts) {
    long[] places = new long[Schema.GROUPS];
    List<long[]> leaders = new ArrayList<>();
    for (long[] row : upserts.sorted(BEST_FIRST).toList()) {
      long place = ++places[group(row)];
      if (place <= Rankings.PER_GROUP) {
        leaders.add(new long[] {row[KEY], row[AMOUNT], place});
      }
    }
    return leaders;
  }

  private static Stream<long[]> copies(Stream<long[]> upserts) {
    return upserts.flatMap(row -> {
      boolean isCopied = row[KEY] % Rankings.COPIED_EVERY == 0 && row[KEY] < Rankings.COPY_STEP;
      return LongStream.range(0, isCopied ? Rankings.COPIES : 1)
          .mapToObj(copy ->
              new long[] {row[KEY] + Rankings.COPY_STEP * copy, (row[AMOUNT] + copy) % 1000});
    });
  }

  /** NULL comes last. */
  private static Comparator<long[]> byLabel() {
    return Comparator.<long[]>comparingLong(row -> hasLabel(row) ? row[AMOUNT] : Long.MAX_VALUE)
        .thenComparing(BY_KEY);
  }

  private static boolean hasLabel(long[] row) {
    return row[AMOUNT] % RARE != 0;
  }

  private static int group(long[] row) {
    return (int) (row[KEY] % Schema.GROUPS);
  }

  private static List<long[]> withFiller(List<long[]> rows) {
    return rows.stream()
        .map(
            row -> new long[] {row[KEY], row[AMOUNT], row[KEY] % RARE == 0 ? Rankings.LONG_ROW : 1})
        .toList();
  }

  private static List<long[]> first(int count, Comparator<long[]> order, Stream<long[]> rows) {
    return rows.sorted(order).limit(count).toList();
  }
}
