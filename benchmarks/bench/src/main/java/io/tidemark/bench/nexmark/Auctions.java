package io.tidemark.bench.nexmark;

import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Nexmark's events, each a pure function of the seed and its number, with the benchmark's default
 * sizes and skews. Every 50 events are a round of one person, three auctions and 46 bids. No two
 * events have the same time.
 */
final class Auctions {
  /** Times have microseconds. */
  static final int MAX_RATE = 1_000_000;

  private static final int ROUND = 50;
  private static final int AUCTIONS_PER_ROUND = 3;
  private static final int BIDS_PER_ROUND = ROUND - 1 - AUCTIONS_PER_ROUND;
  private static final int SIDE_INPUT_ROWS = 10_000;

  /** Shortly before the hour at which q14 starts to say "dayTime". */
  private static final LocalDateTime START = LocalDateTime.parse("2026-01-05T07:59:59");

  private static final int FIRST_ID = 1000;
  private static final int FIRST_CATEGORY = 10;
  private static final int CATEGORIES = 5;
  private static final int ACTIVE_PEOPLE = 1000;
  private static final int OPEN_AUCTIONS = 100;

  /** One id in so many is hot, until the next such id exists. */
  private static final int HOT_STRIDE = 100;

  /** Events may name ids that are this far ahead of the newest. */
  private static final int ID_LEAD = 10;

  private static final int PERSON_BYTES = 200;
  private static final int AUCTION_BYTES = 500;
  private static final int BID_BYTES = 100;
  private static final int CHANNELS = 10_000;
  private static final List<String> HOT_CHANNELS = List.of("Google", "Facebook", "Baidu", "Apple");
  private static final List<String> STATES = List.of("AZ", "CA", "ID", "OR", "WA", "WY");
  private static final List<String> CITIES =
      List.of("Phoenix", "Los Angeles", "San Francisco", "Boise", "Portland", "Bend", "Seattle");
  private static final List<String> FIRST_NAMES =
      List.of("Ada", "Bruno", "Chen", "Dara", "Emil", "Farah", "Goran", "Hana", "Ivo", "June");
  private static final List<String> LAST_NAMES =
      List.of("Adler", "Brandt", "Costa", "Dubois", "Evans", "Fischer", "Garcia", "Haddad");

  private final long seed;
  private final long rate;
  private final List<String> urls = new ArrayList<>();

  /** Takes the events in each second of their own time. */
  Auctions(long seed, long rate) {
    this.seed = seed;
    this.rate = rate;
    RandomGenerator random = random(-1);
    for (int channel = 0; channel < HOT_CHANNELS.size() + CHANNELS; channel++) {
      boolean tagged = channel >= HOT_CHANNELS.size() && random.nextInt(10) > 0;
      urls.add(
          "https://www.nexmark.com/%s/%s/%s/item.htm?query=1%s"
              .formatted(
                  word(random, 5),
                  word(random, 5),
                  word(random, 5),
                  tagged ? "&channel_id=" + random.nextInt(Integer.MAX_VALUE) : ""));
    }
  }

  /** Returns the tables of so many events, rounded up to whole rounds, and the side input. */
  List<Table> tables(long events) {
    long rounds = Math.ceilDiv(events, ROUND);
    return List.of(
        new Table(
            "person",
            "id name email_address credit_card city state date_time extra",
            rounds,
            this::person),
        new Table(
            "auction",
            "id item_name description initial_bid reserve date_time expires seller category extra",
            rounds * AUCTIONS_PER_ROUND,
            this::auction),
        new Table(
            "bid",
            "auction bidder price channel url date_time extra",
            rounds * BIDS_PER_ROUND,
            this::bid),
        new Table("side_input", "key value", SIDE_INPUT_ROWS, key -> row(0, key, "v" + key)));
  }

  private Table.Row person(long index) {
    long event = index * ROUND;
    RandomGenerator random = random(event);
    String name = pick(random, FIRST_NAMES) + " " + pick(random, LAST_NAMES);
    String email = word(random, 7) + "@" + word(random, 5) + ".com";
    String card =
        random.ints(4, 1000, 10_000).mapToObj(Integer::toString).collect(Collectors.joining(" "));
    String city = pick(random, CITIES);
    String state = pick(random, STATES);
    String extra = padding(random, PERSON_BYTES - 8 - (name + email + card + city).length());
    return row(event, FIRST_ID + index, name, email, card, city, state, time(event), extra);
  }

  private Table.Row auction(long index) {
    long round = index / AUCTIONS_PER_ROUND;
    long event = round * ROUND + 1 + index % AUCTIONS_PER_ROUND;
    RandomGenerator random = random(event);
    long seller = random.nextInt(4) > 0 ? hot(round) : recent(random, round, ACTIVE_PEOPLE);
    long initialBid = price(random);
    int lifeInEvents = 1 + random.nextInt(2 * OPEN_AUCTIONS * ROUND / AUCTIONS_PER_ROUND);
    String item = word(random, 20);
    String description = word(random, 100);
    return row(
        event,
        FIRST_ID + index,
        item,
        description,
        initialBid,
        initialBid + price(random),
        time(event),
        time(event + lifeInEvents),
        FIRST_ID + seller,
        FIRST_CATEGORY + random.nextInt(CATEGORIES),
        padding(random, AUCTION_BYTES - 48 - item.length() - description.length()));
  }

  private Table.Row bid(long index) {
    long round = index / BIDS_PER_ROUND;
    long event = round * ROUND + 1 + AUCTIONS_PER_ROUND + index % BIDS_PER_ROUND;
    RandomGenerator random = random(event);
    long newest = (round + 1) * AUCTIONS_PER_ROUND - 1;
    long auction = random.nextBoolean() ? hot(newest) : recent(random, newest, OPEN_AUCTIONS);
    long bidder = random.nextInt(4) > 0 ? hot(round) + 1 : recent(random, round, ACTIVE_PEOPLE);
    int named = HOT_CHANNELS.size();
    int channel = random.nextBoolean() ? random.nextInt(named) : named + random.nextInt(CHANNELS);
    return row(
        event,
        FIRST_ID + auction,
        FIRST_ID + bidder,
        price(random),
        channel < named ? HOT_CHANNELS.get(channel) : "channel-" + (channel - named),
        urls.get(channel),
        time(event),
        padding(random, BID_BYTES - 32));
  }

  private RandomGenerator random(long event) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + event);
  }

  private Table.Row row(long event, Object... values) {
    long millis = START.toEpochSecond(ZoneOffset.UTC) * 1000 + event * 1000 / rate;
    return new Table.Row(millis, List.of(values));
  }

  private String time(long event) {
    LocalDateTime time = START.plusNanos(event * MAX_RATE / rate * 1000);
    // Flink's default format has a space, and needs the seconds that toString leaves out if zero.
    return time.toLocalDate() + " " + time.toLocalTime() + (isWholeMinute(time) ? ":00" : "");
  }

  private static boolean isWholeMinute(LocalDateTime time) {
    return time.getSecond() == 0 && time.getNano() == 0;
  }

  private static long hot(long newest) {
    return newest / HOT_STRIDE * HOT_STRIDE;
  }

  private static long recent(RandomGenerator random, long newest, int count) {
    return random.nextLong(Math.max(0, newest - count), newest + ID_LEAD + 1);
  }

  /** From 1 to a million dollars in cents, uniform in the logarithm. */
  private static long price(RandomGenerator random) {
    return Math.round(100 * StrictMath.pow(10, 6 * random.nextDouble()));
  }

  private static String pick(RandomGenerator random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String word(RandomGenerator random, int lengthBound) {
    return letters(random, random.nextInt(3, lengthBound));
  }

  /** Brings an event to about its nominal size. */
  private static String padding(RandomGenerator random, int meanLength) {
    return letters(random, random.nextInt(meanLength * 4 / 5, meanLength * 6 / 5));
  }

  private static String letters(RandomGenerator random, int length) {
    byte[] text = new byte[length];
    random.nextBytes(text);
    for (int i = 0; i < length; i++) {
      text[i] = (byte) ('a' + Byte.toUnsignedInt(text[i]) % 26);
    }
    return new String(text, StandardCharsets.US_ASCII);
  }
}
