package io.tidemark.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The expected {@code seller_hourly}, for events whose times lie between two instants. */
final class SellerHourly implements ExpectedTable {
  private static final long HOUR_MILLIS = 3_600_000;

  private final long firstHour;
  private final int hours;
  private final Sales sales;

  SellerHourly(int sellerCount, long fromMillis, long toMillis) {
    firstHour = fromMillis / HOUR_MILLIS;
    hours = Math.toIntExact(toMillis / HOUR_MILLIS - firstHour + 1);
    sales = new Sales((sellerCount + 1) * hours);
  }

  void add(int seller, long millis, long units, long priceCents) {
    sales.add(slotAt(seller, millis), units, priceCents);
  }

  long touch(int seller, long millis) {
    return sales.touch(slotAt(seller, millis));
  }

  private int slotAt(int seller, long millis) {
    return seller * hours + (int) Objects.checkIndex(millis / HOUR_MILLIS - firstHour, hours);
  }

  /** Returns a seller's rows, the latest hour first. */
  List<long[]> rowsOf(int seller) {
    List<long[]> rows = new ArrayList<>();
    for (int hour = hours - 1; hour >= 0; hour--) {
      long[] row = row(seller * hours + hour);
      if (row != null) {
        rows.add(row);
      }
    }
    return rows;
  }

  @Override
  public String name() {
    return "seller_hourly";
  }

  @Override
  public List<Heading> headings() {
    return List.of(
        Heading.count("seller_id"),
        new Heading("hour_start", Unit.MILLIS),
        Heading.count("orders"),
        new Heading("revenue", Unit.CENTS));
  }

  @Override
  public int slots() {
    return sales.slots();
  }

  @Override
  public long slotOf(long[] row) {
    return row[0] * hours + row[1] / HOUR_MILLIS - firstHour;
  }

  @Override
  public long @Nullable [] row(int slot) {
    long hourStart = (firstHour + slot % hours) * HOUR_MILLIS;
    return sales.isEmpty(slot)
        ? null
        : new long[] {slot / hours, hourStart, sales.orders(slot), sales.cents(slot)};
  }
}
