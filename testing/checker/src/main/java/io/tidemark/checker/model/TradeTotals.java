package io.tidemark.checker.model;

import io.tidemark.checker.schema.Schema;
import io.tidemark.checker.schema.Trade;
import io.tidemark.checker.schema.TradeView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/** One {@link TradeView}'s groups, as the events come in. */
public final class TradeTotals implements TimedTotals {
  /** The trades and quotes of one key, and the earliest second that has had a new one. */
  private static final class Partition {
    final List<Trade> trades = new ArrayList<>();
    final NavigableSet<Trade> quotes = new TreeSet<>(Trade.ORDER);
    boolean changed;
    long changedFrom;
  }

  private final KafkaLog log;
  private final TradeView view;
  private final long[] offsets = new long[Schema.FIRST_UPSERT_LOG];
  private final long[] watermarks = new long[Schema.FIRST_UPSERT_LOG];
  private final Map<Optional<Object>, Partition> partitions = new HashMap<>();
  private final NavigableMap<Trade, long[]> numbers = new TreeMap<>(Trade.ORDER);
  private final long[][] groups = new long[Schema.GROUPS][2 + TradeView.NUMBERS];

  public TradeTotals(KafkaLog log, TradeView view) {
    this.log = log;
    this.view = view;
    for (int group = 0; group < groups.length; group++) {
      groups[group][0] = group;
    }
  }

  @Override
  public boolean advanceTo(int number, long offset) {
    if (offset < offsets[number]) {
      return false;
    }
    log.forEachSerial(number, offsets[number], offset, serial -> add(number, Trade.of(serial)));
    offsets[number] = offset;
    return true;
  }

  @Override
  public long watermark() {
    return Arrays.stream(watermarks, 0, Schema.PARTITIONS).min().orElseThrow();
  }

  /** Only those of the view whose rows close depend on the watermark. */
  @Override
  public long[][] groups(long watermark) {
    partitions.values().stream().filter(partition -> partition.changed).forEach(this::revise);
    long[][] shown = Arrays.stream(groups).map(long[]::clone).toArray(long[][]::new);
    if (view == TradeView.CLOSING) {
      numbers
          .tailMap(Trade.before(watermark))
          .forEach((trade, open) -> count(shown, trade, open, -1));
    }
    return Arrays.stream(shown).filter(group -> group[1] > 0).toArray(long[][]::new);
  }

  private void add(int number, Trade trade) {
    boolean late = trade.second() == Trade.NO_TIME || trade.second() < watermarks[number];
    if (!late) {
      watermarks[number] = Math.max(watermarks[number], trade.second() - Trade.DELAY_SECONDS);
    }
    boolean isQuote = number >= Schema.PARTITIONS;
    boolean joins = view == TradeView.AS_OF_TAG || view == TradeView.AS_OF_MARKET;
    if ((late && view != TradeView.WITH_LATE) || (isQuote && !joins)) {
      return;
    }
    Partition partition =
        partitions.computeIfAbsent(TradeNumbers.key(view, trade), _ -> new Partition());
    if (isQuote) {
      partition.quotes.add(trade);
    } else {
      partition.trades.add(placeOf(trade, partition), trade);
    }
    partition.changedFrom =
        partition.changed ? Math.min(partition.changedFrom, trade.second()) : trade.second();
    partition.changed = true;
  }

  private void revise(Partition partition) {
    int first = placeOf(Trade.before(partition.changedFrom), partition) - TradeNumbers.LOOKS_AHEAD;
    for (int at = Math.max(0, first); at < partition.trades.size(); at++) {
      Trade trade = partition.trades.get(at);
      long[] old = numbers.remove(trade);
      if (old != null) {
        count(groups, trade, old, -1);
      }
      TradeNumbers.of(view, partition.trades, at, partition.quotes)
          .ifPresent(now -> {
            numbers.put(trade, now);
            count(groups, trade, now, 1);
          });
    }
    partition.changed = false;
  }

  private static void count(long[][] groups, Trade trade, long[] numbers, int times) {
    long[] group = groups[(int) (trade.serial() / Schema.LOGS % Schema.GROUPS)];
    group[1] += times;
    for (int i = 0; i < numbers.length; i++) {
      group[2 + i] += times * numbers[i] * (trade.serial() % TradeView.WEIGHTS + 1);
    }
  }

  /** Returns where a trade that is not among them belongs. */
  private static int placeOf(Trade trade, Partition partition) {
    return -Collections.binarySearch(partition.trades, trade, Trade.ORDER) - 1;
  }
}
