package io.tidemark.checker.model;

import static io.tidemark.checker.schema.TradeView.NULL;

import io.tidemark.checker.schema.Trade;
import io.tidemark.checker.schema.TradeView;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What each {@link TradeView} gives one trade, worked out from the whole of its partition. */
final class TradeNumbers {
  /** How many rows after a trade can bear on its numbers, beside those of the same second. */
  static final int LOOKS_AHEAD = 2;

  private TradeNumbers() {}

  /** Returns the trade's partition, or the key that it is joined by. */
  static Optional<Object> key(TradeView view, Trade trade) {
    return Optional.ofNullable(
        switch (view) {
          case BY_TIME, RESCALED, CLOSING, NEIGHBOURS, WITH_LATE, AS_OF_TAG -> trade.tag();
          case BY_ROWS, RUNNING, PREVIOUS -> trade.account();
          case AS_OF_MARKET -> trade.market();
        });
  }

  /** Returns nothing for a trade that the view lacks. Trades and quotes are those of one key. */
  static Optional<long[]> of(
      TradeView view, List<Trade> trades, int at, NavigableSet<Trade> quotes) {
    Trade trade = trades.get(at);
    return switch (view) {
      case BY_TIME, RESCALED, CLOSING -> Optional.of(byTime(trades, at));
      case BY_ROWS -> Optional.of(byRows(trades, at));
      case RUNNING -> Optional.of(running(trades, at));
      case PREVIOUS ->
          Optional.of(
              new long[] {
                field(trades, at - 1, Trade::cents),
                field(trades, at - 2, Trade::serial),
                field(trades, at - 1, other -> other.tag() == null ? null : other.tag().length()),
                field(trades, at - 1, other -> trade.second() - other.second())
              });
      case NEIGHBOURS, WITH_LATE ->
          Optional.of(
              new long[] {
                field(trades, at - 1, Trade::serial),
                field(trades, at + 1, Trade::serial),
                field(trades, at + 2, Trade::cents),
                sum(prices(trades, at - 2, at + 2))
              });
      case AS_OF_TAG ->
          Optional.of(
              pair(trade, trade.tag() == null ? null : lastBefore(trade.second() + 1, quotes)));
      case AS_OF_MARKET ->
          Optional.ofNullable(lastBefore(trade.second(), quotes)).map(quote -> pair(trade, quote));
    };
  }

  private static long[] byTime(List<Trade> trades, int at) {
    long second = trades.get(at).second();
    int first = at;
    while (first > 0 && trades.get(first - 1).second() >= second - TradeView.FRAME_SECONDS) {
      first--;
    }
    int last = at;
    while (last + 1 < trades.size() && trades.get(last + 1).second() == second) {
      last++;
    }
    LongSummaryStatistics prices = prices(trades, first, last);
    return new long[] {
      last - first + 1, sum(prices), orNull(prices, prices.getMax()), prices.getCount()
    };
  }

  private static long[] byRows(List<Trade> trades, int at) {
    LongSummaryStatistics prices = prices(trades, at + 1 - TradeView.FRAME_ROWS, at);
    return new long[] {
      orNull(prices, Math.round(60 * prices.getAverage())),
      orNull(prices, prices.getMin()),
      Math.min(at + 1, TradeView.FRAME_ROWS),
      trades.get(Math.max(0, at + 1 - TradeView.FRAME_ROWS)).serial()
    };
  }

  private static long[] running(List<Trade> trades, int at) {
    LongSummaryStatistics prices = prices(trades, 0, at);
    return new long[] {sum(prices), orNull(prices, prices.getMax()), prices.getCount(), at + 1};
  }

  /** Quotes of one second go by their serials, since that is their first column. */
  private static @Nullable Trade lastBefore(long second, NavigableSet<Trade> quotes) {
    return quotes.lower(Trade.before(second));
  }

  private static long[] pair(Trade trade, @Nullable Trade quote) {
    long own = Objects.requireNonNullElse(trade.cents(), NULL);
    return quote == null
        ? new long[] {NULL, NULL, own, NULL}
        : new long[] {
          quote.serial(),
          Objects.requireNonNullElse(quote.cents(), NULL),
          own,
          trade.second() - quote.second()
        };
  }

  private static long field(List<Trade> trades, int at, Function<Trade, @Nullable Number> field) {
    Number value = at < 0 || at >= trades.size() ? null : field.apply(trades.get(at));
    return value == null ? NULL : value.longValue();
  }

  private static LongSummaryStatistics prices(List<Trade> trades, int first, int last) {
    return trades.subList(Math.max(0, first), Math.min(trades.size(), last + 1)).stream()
        .map(Trade::cents)
        .filter(Objects::nonNull)
        .mapToLong(Long::longValue)
        .summaryStatistics();
  }

  private static long sum(LongSummaryStatistics prices) {
    return orNull(prices, prices.getSum());
  }

  private static long orNull(LongSummaryStatistics prices, long figure) {
    return prices.getCount() == 0 ? NULL : figure;
  }
}
