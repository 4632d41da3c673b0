package io.tidemark.bench.reading;

import io.tidemark.bench.load.EventLoad;
import io.tidemark.bench.load.Folders;
import io.tidemark.bench.watch.Offsets;
import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.connectors.standard.StandardConnectors;
import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.types.NodeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of the sources' benchmark. */
@Command(
    name = "sources",
    description = "Prints one thread's CPU time per event for Kafka, JSON and the generator.")
public final class SourcesCommand implements Callable<Integer> {
  private static final int PARTITIONS = 64;
  private static final int LANE_PARTITIONS = 8;
  private static final long ROUND_MILLIS = 3000;

  @Option(names = "--rate", description = "Events per second, in all. Default: 2500000.")
  private long rate = 2_500_000;

  @Option(names = "--dir", description = "Where to make a scratch folder.")
  private Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws Exception {
    Path scratch = Folders.create(dir, "sources-");
    SystemPlatform.Settings node =
        new SystemPlatform.Settings(
            new NodeId("bench"), "bench", "127.0.0.1:0", "127.0.0.1:0", scratch.resolve("node"));
    try (KafkaBroker broker = KafkaBroker.start(scratch.resolve("kafka"));
        SystemPlatform platform = new SystemPlatform(node)) {
      EventLoad.createTopics(broker.address(), PARTITIONS, Duration.ofMinutes(10));
      Schedule schedule = new Schedule(System.currentTimeMillis(), rate, PARTITIONS);
      Marketplace marketplace = new Marketplace(1, schedule, Marketplace.Population.FULL);
      Connectors connectors = new StandardConnectors(platform);
      printKafkaCosts(connectors, marketplace, broker.address());
      printGeneratorCost(connectors, schedule);
      new DecodingCosts(marketplace).print();
    } finally {
      Folders.delete(scratch, _ -> true);
    }
    return 0;
  }

  private static void printKafkaCosts(
      Connectors connectors, Marketplace marketplace, String brokers) throws InterruptedException {
    Schedule schedule = marketplace.schedule();
    Function<EventStream, Map<String, String>> options =
        stream ->
            Map.of(
                "connector",
                "kafka",
                "format",
                "json",
                "brokers",
                brokers,
                "topic",
                stream.sqlName());
    AtomicLong readMillis = new AtomicLong();
    try (EventLoad events = EventLoad.start(marketplace, brokers);
        Lane lane = new Lane(connectors, LANE_PARTITIONS, options)) {
      Cost.print(
          "fetch and decode, as events arrive",
          () -> {
            Offsets from = Offsets.dueBy(schedule, readMillis.get());
            readMillis.set(System.currentTimeMillis() + ROUND_MILLIS);
            return lane.read(from, Offsets.dueBy(schedule, readMillis.get()));
          });
      System.out.println("The producer is " + events.behindMillis() + " ms behind");
      Offsets end = Offsets.dueBy(schedule, events.finish());
      Cost.print("fetch and decode, a backlog", () -> lane.read(Offsets.dueBy(schedule, 0), end));
    }
  }

  private static void printGeneratorCost(Connectors connectors, Schedule schedule) {
    Function<EventStream, Map<String, String>> options =
        stream ->
            Map.of(
                "connector", "marketplace",
                "stream", stream.sqlName(),
                "start", Long.toString(schedule.startMillis()),
                "rate", Long.toString(schedule.rate()),
                "partitions", Integer.toString(PARTITIONS));
    Offsets end = Offsets.dueBy(schedule, System.currentTimeMillis());
    try (Lane lane = new Lane(connectors, LANE_PARTITIONS, options)) {
      Cost.print("generate", () -> lane.read(Offsets.dueBy(schedule, 0), end));
    }
  }
}
