package io.tidemark.bench.nexmark;

import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** The events of examples/fleet. A few drivers and cities are far busier than the rest. */
final class Fleet {
  private static final LocalDateTime START = LocalDateTime.parse("2026-01-05T07:59:00");
  private static final int DRIVERS = 200_000;
  private static final int RIDERS = 2_000_000;
  private static final int CITIES = 300;
  private static final int FLEETS = 2000;
  private static final int TRIPS_PER_REPEAT = 20;
  private static final List<String> STATES = List.of("idle", "en route", "on trip", "charging");

  private final long seed;
  private final long rate;

  /** Takes the events in each second of their own time. */
  Fleet(long seed, long rate) {
    this.seed = seed;
    this.rate = rate;
  }

  /** Returns the drivers, and so many events, of which half are trips. */
  List<Table> tables(long events) {
    return List.of(
        new Table("drivers", "driver fleet city tier", DRIVERS, this::driver),
        new Table("trips", "trip ts driver rider city zone km fare", events / 2, this::trip),
        new Table("pings", "ts driver city state battery", events / 2, this::ping));
  }

  private Table.Row driver(long index) {
    RandomGenerator random = random(0, index);
    return new Table.Row(
        millisOf(START),
        List.of(name(index), "fleet-" + skewed(random, FLEETS), cityOf(index), random.nextInt(4)));
  }

  private Table.Row trip(long index) {
    long trip =
        index % TRIPS_PER_REPEAT == 1 ? index / 2 / TRIPS_PER_REPEAT * TRIPS_PER_REPEAT : index;
    RandomGenerator random = random(1, trip);
    int driver = skewed(random, DRIVERS);
    return new Table.Row(
        millisOf(timeOf(index)),
        List.of(
            new UUID(random.nextLong(), trip).toString(),
            text(timeOf(index)),
            name(driver),
            "rider" + skewed(random, RIDERS) + "@example.com",
            cityOf(driver),
            random.nextInt(100),
            1 + random.nextInt(40),
            BigDecimal.valueOf(300 + random.nextInt(9000), 2)));
  }

  private Table.Row ping(long index) {
    RandomGenerator random = random(2, index);
    int driver = skewed(random, DRIVERS);
    return new Table.Row(
        millisOf(timeOf(index)),
        List.of(
            text(timeOf(index)),
            name(driver),
            cityOf(driver),
            STATES.get(random.nextInt(STATES.size())),
            random.nextInt(101)));
  }

  /** Returns a number below a bound. The lowest hundredth of them get a tenth of all draws. */
  private static int skewed(RandomGenerator random, int bound) {
    double uniform = random.nextDouble();
    return (int) (bound * uniform * uniform);
  }

  private static String name(long driver) {
    return "driver-" + Integer.toHexString((int) driver * 0x9E3779B1);
  }

  private String cityOf(long driver) {
    return "city-" + skewed(random(3, driver), CITIES);
  }

  private LocalDateTime timeOf(long index) {
    return START.plus(2_000_000 * index / rate, ChronoUnit.MICROS);
  }

  private static String text(LocalDateTime time) {
    return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
  }

  private static long millisOf(LocalDateTime time) {
    return time.toInstant(ZoneOffset.UTC).toEpochMilli();
  }

  private RandomGenerator random(int stream, long index) {
    return new SplittableRandom(new SplittableRandom(seed + 4 * index + stream).nextLong());
  }
}
