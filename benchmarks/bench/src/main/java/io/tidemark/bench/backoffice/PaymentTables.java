package io.tidemark.bench.backoffice;

import io.tidemark.bench.backlog.History;
import io.tidemark.bench.backlog.Rows;
import io.tidemark.bench.check.Counters;
import io.tidemark.connectors.marketplace.EventField;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The expected {@code card_velocity} and {@code unpaid_by_seller}. */
final class PaymentTables {
  private static final Duration WINDOW = Duration.ofMinutes(5);
  private static final int LEAST_ATTEMPTS = 3;
  private static final int COUNT = 0;
  private static final int CENTS = 1;
  private static final int DECLINES = 2;

  private final Counters cards;
  private final Counters sellers;

  /** Takes the time of the epoch to be compared. */
  PaymentTables(History history, Payments payments, Instant now) {
    Marketplace.Population population = history.marketplace().population();
    cards = new Counters(population.buyers() + 1, 3);
    sellers = new Counters(population.sellers() + 1, 2);
    long expiredMillis = now.minus(WINDOW).toEpochMilli();
    IntStream.range(0, payments.partitions())
        .parallel()
        .forEach(partition -> add(history, payments, partition, expiredMillis));
  }

  Rows cardVelocity() {
    return action ->
        IntStream.range(0, cards.keys())
            .filter(card -> cards.get(card, COUNT) >= LEAST_ATTEMPTS)
            .mapToObj(card ->
                CopyText.line(
                    Payments.cardName(card),
                    cards.get(card, COUNT),
                    cards.get(card, DECLINES),
                    CopyText.meanMoney(cards.get(card, CENTS), cards.get(card, COUNT))))
            .forEach(action);
  }

  Rows unpaidBySeller() {
    return action ->
        IntStream.range(0, sellers.keys())
            .filter(seller -> sellers.get(seller, COUNT) > 0)
            .mapToObj(seller ->
                CopyText.line(
                    seller, sellers.get(seller, COUNT), CopyText.money(sellers.get(seller, CENTS))))
            .forEach(action);
  }

  private void add(History history, Payments payments, int partition, long expiredMillis) {
    BitSet captured = new BitSet();
    payments.forEach(
        partition,
        payment -> {
          if (!payment.declined()) {
            captured.set(Math.toIntExact(payment.orderOffset()));
          }
          if (payment.millis() > expiredMillis) {
            cards.add(payment.card(), COUNT, 1);
            cards.add(payment.card(), CENTS, payment.cents());
            cards.add(payment.card(), DECLINES, payment.declined() ? 1 : 0);
          }
        });
    history.forEach(
        EventStream.ORDERS,
        partition,
        (order, offset) -> {
          if (Payments.isPlaced(order) && !captured.get(Math.toIntExact(offset))) {
            int seller = (int) order.get(EventField.SELLER_ID);
            sellers.add(seller, COUNT, 1);
            sellers.add(seller, CENTS, Payments.centsOf(order));
          }
        });
  }
}
