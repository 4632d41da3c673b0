package io.tidemark.bench.backoffice;

import io.tidemark.bench.backlog.History;
import io.tidemark.bench.backlog.Topic;
import io.tidemark.connectors.marketplace.Event;
import io.tidemark.connectors.marketplace.EventField;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The topic {@code payments}: one for each placed order, 0 to 60 seconds after it, but for 2% of
 * the orders. A buyer has one card, except that 5% of all payments fall on one card in 10,000.
 */
final class Payments implements Topic {
  private static final int DELAYS = 61;
  private static final int UNPAID_PERCENT = 2;
  private static final int DECLINED_PERCENT = 5;
  private static final int BUSY_PERCENT = 5;
  private static final int CARDS_PER_BUSY_CARD = 10_000;

  /** One attempt to pay. Its order lies at an offset of the payment's own partition. */
  record Payment(
      UUID id,
      long millis,
      long orderOffset,
      long orderId,
      int card,
      boolean declined,
      long cents) {}

  private final Marketplace marketplace;
  private final Schedule schedule;
  private final long endMillis;
  private final long salt;

  Payments(History history, long seed) {
    marketplace = history.marketplace();
    schedule = marketplace.schedule();
    endMillis = history.endMillis();
    salt = new SplittableRandom(seed).nextLong();
  }

  static String cardName(int card) {
    return "card-" + Integer.toHexString(card * 0x9E3779B1);
  }

  static boolean isPlaced(Event order) {
    return order.get(EventField.KIND) == 0;
  }

  static long centsOf(Event order) {
    return order.get(EventField.QUANTITY) * order.get(EventField.UNIT_PRICE);
  }

  @Override
  public String name() {
    return "payments";
  }

  @Override
  public int partitions() {
    return schedule.partitions();
  }

  @Override
  public void generate(int partition, Sink sink) {
    forEach(
        partition,
        payment ->
            sink.accept(payment.millis(), null, json(payment).getBytes(StandardCharsets.UTF_8)));
  }

  /**
   * Visits a partition's payments in the order of their times, with no sorting: at the time of each
   * order, one earlier order is paid. Offsets that are equal modulo 61 look back equally far, and
   * by a multiple of 61, so no order is paid twice.
   */
  void forEach(int partition, Consumer<Payment> action) {
    long[] lookBack = new long[DELAYS];
    Arrays.setAll(
        lookBack,
        seconds ->
            schedule.endOffset(EventStream.ORDERS, 0, schedule.startMillis() + seconds * 1000L - 1)
                / DELAYS
                * DELAYS);
    Event order = new Event();
    long end = schedule.endOffset(EventStream.ORDERS, partition, endMillis);
    for (long now = 0; now < end; now++) {
      long offset = now - lookBack[(int) (now % DELAYS)];
      if (offset >= 0) {
        marketplace.generate(EventStream.ORDERS, partition, offset, order);
        RandomGenerator random = new SplittableRandom(salt + order.get(EventField.ORDER_ID));
        if (isPlaced(order) && random.nextInt(100) >= UNPAID_PERCENT) {
          long millis = schedule.dueMillis(EventStream.ORDERS, partition, now);
          action.accept(payment(order, offset, millis, random));
        }
      }
    }
  }

  private Payment payment(Event order, long offset, long millis, RandomGenerator random) {
    int busyCards = Math.ceilDiv(marketplace.population().buyers(), CARDS_PER_BUSY_CARD);
    int card =
        random.nextInt(100) < BUSY_PERCENT
            ? 1 + random.nextInt(busyCards) * CARDS_PER_BUSY_CARD
            : (int) order.get(EventField.BUYER_ID);
    return new Payment(
        new UUID(random.nextLong(), random.nextLong()),
        millis,
        offset,
        order.get(EventField.ORDER_ID),
        card,
        random.nextInt(100) < DECLINED_PERCENT,
        centsOf(order));
  }

  private static String json(Payment payment) {
    return "{\"payment_id\":\""
        + payment.id()
        + "\",\"ts\":\""
        + Instant.ofEpochMilli(payment.millis())
        + "\",\"order_id\":"
        + payment.orderId()
        + ",\"card\":\""
        + cardName(payment.card())
        + "\",\"status\":\""
        + (payment.declined() ? "declined" : "captured")
        + "\",\"amount\":"
        + BigDecimal.valueOf(payment.cents(), 2)
        + "}";
  }
}
