package io.tidemark.bench.load;

import io.tidemark.connectors.marketplace.EventField;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One of the mix's queries, with its keys. A storefront's key is its seller, a country's its place
 * in {@link #COUNTRIES}, and an instant is minutes since 1970 and perhaps microseconds after those.
 */
public record Query(Kind kind, int[] keys, boolean prepared) {
  /** The countries' codes, which are in alphabetical order. */
  public static final List<String> COUNTRIES =
      Stream.of(EventField.COUNTRY.words())
          .map(word -> new String(word, StandardCharsets.US_ASCII))
          .toList();

  /** The types of parameters, with PostgreSQL's numbers for them. */
  enum Type {
    BIGINT(20),
    BIGINT_ARRAY(1016),
    TEXT(25),
    TEXT_ARRAY(1009),
    TIMESTAMPTZ(1184);

    final int oid;

    Type(int oid) {
      this.oid = oid;
    }
  }

  /** The short queries of queries.sql, and from {@link #HEADLINE} on those of the dashboards. */
  public enum Kind {
    PRICE_CHECK,
    BASKET_CHECK,
    FRAUD_CHECK,
    SELLER_DASHBOARD,
    LEADERBOARD,
    HEADLINE,
    COUNTRY_BOARD,
    COUNTRY_CHART,
    MARKET_CHART,
    STOREFRONT,
    STOREFRONT_GROUP,
    WAREHOUSES,
    SELLER_PAGE;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    public boolean isDashboard() {
      return compareTo(HEADLINE) >= 0;
    }

    List<Type> parameterTypes() {
      return switch (this) {
        case LEADERBOARD, HEADLINE, COUNTRY_BOARD, WAREHOUSES -> List.of();
        case PRICE_CHECK, FRAUD_CHECK, SELLER_DASHBOARD, SELLER_PAGE -> List.of(Type.BIGINT);
        case BASKET_CHECK -> List.of(Type.BIGINT_ARRAY);
        case COUNTRY_CHART -> List.of(Type.TEXT, Type.TIMESTAMPTZ);
        case MARKET_CHART -> List.of(Type.TIMESTAMPTZ);
        case STOREFRONT -> List.of(Type.TEXT);
        case STOREFRONT_GROUP -> List.of(Type.TEXT_ARRAY);
      };
    }
  }

  public static String storefront(int seller) {
    return "store-" + seller;
  }

  /** Returns the texts of {@code $1} and so on. */
  List<String> parameters() {
    return switch (kind) {
      case LEADERBOARD, HEADLINE, COUNTRY_BOARD, WAREHOUSES -> List.of();
      case PRICE_CHECK, FRAUD_CHECK, SELLER_DASHBOARD, SELLER_PAGE ->
          List.of(Integer.toString(keys[0]));
      case BASKET_CHECK -> List.of(array(Integer::toString));
      case COUNTRY_CHART -> List.of(COUNTRIES.get(keys[0]), instant(keys[1], keys[2]));
      case MARKET_CHART -> List.of(instant(keys[0], 0));
      case STOREFRONT -> List.of(storefront(keys[0]));
      case STOREFRONT_GROUP -> List.of(array(Query::storefront));
    };
  }

  /** Returns the query's text with its values in place of the parameters. */
  String filledIn(String sql) {
    List<String> values = parameters();
    for (int i = 0; i < values.size(); i++) {
      String quote = kind.parameterTypes().get(i) == Type.BIGINT ? "" : "'";
      sql = sql.replace("$" + (i + 1), quote + values.get(i) + quote);
    }
    return sql;
  }

  private String array(IntFunction<String> element) {
    return IntStream.of(keys).mapToObj(element).collect(Collectors.joining(",", "{", "}"));
  }

  private static String instant(int minutes, int micros) {
    return Instant.ofEpochSecond(60L * minutes, 1000L * micros).toString();
  }
}
