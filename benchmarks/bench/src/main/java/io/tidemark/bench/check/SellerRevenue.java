package io.tidemark.bench.check;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The expected {@code seller_revenue}. */
record SellerRevenue(Sales sales) implements ExpectedTable {
  @Override
  public String name() {
    return "seller_revenue";
  }

  @Override
  public List<Heading> headings() {
    return List.of(
        Heading.count("seller_id"),
        Heading.count("orders"),
        Heading.count("units"),
        new Heading("revenue", Unit.CENTS));
  }

  @Override
  public int slots() {
    return sales.slots();
  }

  @Override
  public long @Nullable [] row(int seller) {
    return sales.isEmpty(seller)
        ? null
        : new long[] {seller, sales.orders(seller), sales.units(seller), sales.cents(seller)};
  }
}
