package io.tidemark.bench.backoffice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.bench.backlog.History;
import io.tidemark.bench.backoffice.Payments.Payment;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrafficTest {
  private static final int ITEMS = 100_000;
  private static final Schedule SCHEDULE = new Schedule(1_000_000, 1000, 1);
  private static final History HOUR =
      new History(
          new Marketplace(1, SCHEDULE, new Marketplace.Population(ITEMS, 100, ITEMS)),
          SCHEDULE.startMillis() + 3_600_000);

  @Test
  void placedOrdersArePaidOnceAndWithinAMinute() {
    List<Payment> payments = new ArrayList<>();
    new Payments(HOUR, 1).forEach(0, payments::add);

    var delays = payments.stream().mapToLong(TrafficTest::delayMillis).summaryStatistics();
    assertThat(delays.getMin()).isZero();
    assertThat(delays.getMax()).isBetween(59_000L, 60_000L);
    assertThat(payments.stream().map(Payment::orderId).distinct().count())
        .isEqualTo(payments.size());
    double placed = 300 * (3600 - 30) * 0.96;
    assertThat(payments.size() / placed).isCloseTo(0.98, within(0.002));
    assertThat(payments.stream().filter(Payment::declined).count() / (double) payments.size())
        .isCloseTo(0.05, within(0.002));
  }

  @Test
  void theCatalogListsEachItemAndThenChanges() {
    Catalog catalog = new Catalog(HOUR, 1);
    List<Boolean> tombstones = new ArrayList<>();
    catalog.generate(0, (_, _, value) -> tombstones.add(value == null));

    assertThat(tombstones).hasSize(ITEMS + 3_600_000 * 21 / 1000);
    assertThat(Collections.frequency(tombstones, true)).isCloseTo(3600, within(200));
    assertThat(catalog.finalEntries(0).stream().filter(entry -> entry.brandName() == null).count())
        .isBetween(9_000L, 10_500L);
  }

  @Test
  void meansHavePostgresDigits() {
    assertThat(CopyText.meanMoney(1000, 3)).isEqualTo("3.3333333333333333");
    assertThat(CopyText.meanMoney(300, 3)).isEqualTo("1.00000000000000000000");
    assertThat(CopyText.meanMoney(5_000_000, 3)).isEqualTo("16666.666666666667");
  }

  private static long delayMillis(Payment payment) {
    return payment.millis() - SCHEDULE.dueMillis(EventStream.ORDERS, 0, payment.orderOffset());
  }
}
