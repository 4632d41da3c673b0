package io.tidemark.bench.check;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** The expected {@code top_sellers} at one moment. A seller's slot is its place. */
record TopSellers(Sales sales, List<Integer> ranking) implements ExpectedTable {
  private static final int PLACES = 100;

  static TopSellers of(Sales sales) {
    Comparator<Integer> worstFirst =
        Comparator.<Integer>comparingLong(sales::cents).thenComparing(Comparator.reverseOrder());
    Queue<Integer> best = new PriorityQueue<>(worstFirst);
    for (int seller = 0; seller < sales.slots(); seller++) {
      if (!sales.isEmpty(seller)
          && (best.size() < PLACES || sales.cents(seller) > sales.cents(best.element()))) {
        best.add(seller);
        if (best.size() > PLACES) {
          best.remove();
        }
      }
    }
    return new TopSellers(sales, best.stream().sorted(worstFirst.reversed()).toList());
  }

  @Override
  public String name() {
    return "top_sellers";
  }

  @Override
  public List<Heading> headings() {
    return List.of(
        Heading.count("seller_id"), Heading.count("orders"), new Heading("revenue", Unit.CENTS));
  }

  @Override
  public int slots() {
    return ranking.size();
  }

  @Override
  public long slotOf(long[] row) {
    return ranking.indexOf((int) row[0]);
  }

  @Override
  public long[] row(int place) {
    int seller = ranking.get(place);
    return new long[] {seller, sales.orders(seller), sales.cents(seller)};
  }
}
