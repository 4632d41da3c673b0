package io.tidemark.bench.backlog;

import io.tidemark.bench.check.Checker;
import io.tidemark.bench.check.HeldEpoch;
import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Event;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.List;
import java.util.function.ObjLongConsumer;
import picocli.CommandLine.Option;

/** A stretch of Marrowgate's main job that has just ended. */
public record History(Marketplace marketplace, long endMillis) {
  private static final int PARTITIONS = 64;

  /** The command line that chooses one. */
  public static final class Options {
    @Option(
        names = "--rate",
        converter = Positive.class,
        description = "Events in each second of history. Default: 1000000.")
    private long rate = 1_000_000;

    @Option(
        names = "--keys",
        converter = Positive.class,
        description = "Items and buyers; sellers are a fortieth of them. Default: 20000000.")
    private long keys = Marketplace.Population.FULL.items();

    @Option(names = "--seed", description = "Default: a new one.")
    private long seed = new SecureRandom().nextLong(Long.MAX_VALUE);

    public long seed() {
      return seed;
    }

    public History endingNow(long events) {
      long nowMillis = System.currentTimeMillis();
      Schedule schedule =
          new Schedule(nowMillis - Math.ceilDiv(events * 1000, rate), rate, PARTITIONS);
      int count = Math.toIntExact(keys);
      Marketplace.Population population =
          new Marketplace.Population(count, Math.ceilDiv(count, 40), count);
      return new History(new Marketplace(seed, schedule, population), nowMillis - 1);
    }
  }

  public List<Topic> topics() {
    return MainJobTopic.all(marketplace, endMillis);
  }

  /** Visits one partition's events with their offsets. The event is overwritten each time. */
  public void forEach(EventStream stream, int partition, ObjLongConsumer<Event> action) {
    Event event = new Event();
    long end = marketplace.schedule().endOffset(stream, partition, endMillis);
    for (long offset = 0; offset < end; offset++) {
      marketplace.generate(stream, partition, offset, event);
      action.accept(event, offset);
    }
  }

  /** Checks the main job's five tables, prints the outcome, and returns whether all are right. */
  public boolean checkTables(Gateway gateway) throws SQLException {
    List<HeldEpoch> latest = List.of(HeldEpoch.open(gateway, PARTITIONS));
    Verdict verdict = new Verdict();
    Checker.checkTables(marketplace, latest, false, verdict);
    System.out.printf("Main job's tables: %d wrong in %s%n", verdict.wrong(), verdict.coverage());
    verdict.examples().forEach(System.out::println);
    return verdict.wrong() == 0;
  }
}
