package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.SimulatedObjectStore;
import io.tidemark.fakes.Simulation;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.query.BackupPages;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.server.backup.ContinuousRestoreSource;
import io.tidemark.server.backup.RestoreSource;
import io.tidemark.storage.node.Stores;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Restores the points of a continuous backup, and compares them with what the cluster held at their
 * epochs.
 */
final class Backups {
  static final String URL = "file:///backups";

  final SimulatedObjectStore store;

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final NavigableMap<Long, Snapshot> served = new TreeMap<>();
  private final List<Sample> samples = new ArrayList<>();
  private long sampledEpoch;
  private boolean troubled;
  private double failingShare;

  private record Sample(
      BackupManifest.Point point, RestorePoint origin, Map<Integer, List<byte[]>> pages) {}

  Backups(Simulation simulation, SimulatedCluster cluster) {
    this.simulation = simulation;
    this.cluster = cluster;
    store = simulation.objectStore(URL);
  }

  static String create(String keep) {
    return "CREATE BACKUP b WITH (url = '%s', keep = '%s')".formatted(URL, keep);
  }

  /** Has the store fail now and then, and reads all shards whenever the backup has a new point. */
  void startTrouble() {
    troubled = true;
    tick();
  }

  void heal() {
    troubled = false;
    failingShare = 0;
  }

  /** Checks that the backup is up to date, and returns how many of its points were found exact. */
  int verify() {
    long epoch = cluster.eventually(Session::latest).epoch();
    simulation.await(
        "a backup of epoch " + epoch, Duration.ofSeconds(10), () -> sampledEpoch >= epoch);
    long oldest = tip().orElseThrow().oldest().number();
    List<Sample> kept = samples.stream().filter(sample -> sample.point.number() >= oldest).toList();
    for (Sample sample : kept) {
      try (RestoreSource source = open(sample.point.timeMillis())) {
        assertThat(Codec.encode(source.origin().epoch()))
            .isEqualTo(Codec.encode(sample.origin.epoch()));
        Catalog catalog = sample.origin.catalog();
        assertThat(source.origin().catalog().relations().map(Relation::id))
            .containsExactlyElementsOf(catalog.relations().map(Relation::id).toList());
        assertThat(rowsOf(pagesOf(source), catalog))
            .as("the rows of %s", sample.point)
            .isEqualTo(rowsOf(sample.pages, catalog));
      }
    }
    return kept.size();
  }

  RestoreSource open(long untilMillis) {
    return new ContinuousRestoreSource(store, Map.of(), untilMillis, Runnable::run);
  }

  /** Wipes all disks, and starts the cluster anew from the backup. */
  void restore(long untilMillis) {
    simulation.nodes().forEach(SimulatedNode::kill);
    RestorePoint origin;
    Map<Integer, List<byte[]>> pages;
    try (RestoreSource source = open(untilMillis)) {
      origin = source.origin();
      pages = pagesOf(source);
    }
    RestoreTest.restore(simulation, origin, pages, 0, 1, 2);
  }

  static Map<Integer, List<byte[]>> pagesOf(RestoreSource source) {
    SimulatedNode machine = new Simulation(0).addNode(new NodeId("restorer"), _ -> {});
    machine.start();
    Map<Integer, List<byte[]>> pages = new TreeMap<>();
    Stores.withScratch(
        machine.platform(),
        1 << 28,
        scratch -> {
          List<Integer> shards = source.share(0, 1);
          IntFunction<RestoreSource.Pages> fetched = source.fetch(shards, scratch);
          shards.forEach(shard ->
              fetched
                  .apply(shard)
                  .forEach(pages.computeIfAbsent(shard, _ -> new ArrayList<>())::add));
        });
    return pages;
  }

  /**
   * Leaves out the tables of relations that are gone, which each replica deletes in its own time.
   */
  private static List<String> rowsOf(Map<Integer, List<byte[]>> pages, Catalog catalog) {
    List<String> rows = new ArrayList<>();
    HexFormat hex = HexFormat.of();
    pages.forEach((shard, own) ->
        own.forEach(page ->
            BackupPages.load(
                page,
                (table, keys, values, _) -> {
                  for (int row = 0;
                      row < keys.size
                          && (table.relation().value() == 0
                              || catalog.find(table.relation()).isPresent());
                      row++) {
                    rows.add(
                        "%d %s %s %s"
                            .formatted(
                                shard,
                                table,
                                hex.formatHex(keys.bytes(row)),
                                hex.formatHex(values.bytes(row))));
                  }
                })));
    return rows;
  }

  private Optional<BackupManifest> tip() {
    return new BackupPrefix(store).tip().map(BackupPrefix.Tip::manifest);
  }

  private void tick() {
    store.setFailingShare(0);
    tip()
        .map(BackupManifest::newest)
        .filter(point -> point.epoch() > sampledEpoch)
        .ifPresent(this::sample);
    if (troubled && simulation.random().nextInt(100) == 0) {
      failingShare = new double[] {0, 0, 0, 0, 0.05, 0.2, 1}[simulation.random().nextInt(7)];
    }
    store.setFailingShare(failingShare);
    Session session = cluster.anySession();
    if (session != null) {
      var _ = session.latest().thenAccept(epoch -> served.put(epoch.epoch(), epoch));
    }
    simulation.schedule(Duration.ofMillis(25), this::tick);
  }

  /** A sample that a fault cuts short is left out. */
  private void sample(BackupManifest.Point point) {
    sampledEpoch = point.epoch();
    Snapshot epoch = served.get(sampledEpoch);
    served.headMap(sampledEpoch).clear();
    if (epoch != null) {
      Map<Integer, List<byte[]>> pages = new TreeMap<>();
      var _ =
          CompletableFuture.allOf(
                  IntStream.range(0, epoch.shardCount())
                      .mapToObj(shard ->
                          read(
                              epoch,
                              shard,
                              new byte[0],
                              pages.computeIfAbsent(shard, _ -> new ArrayList<>())))
                      .toArray(CompletableFuture<?>[]::new))
              .thenRun(() -> samples.add(new Sample(point, RestoreTest.originOf(epoch), pages)));
    }
  }

  private static CompletableFuture<Void> read(
      Snapshot epoch, int shard, byte[] position, List<byte[]> pages) {
    return position == null
        ? CompletableFuture.allOf()
        : epoch
            .backupPage(shard, position)
            .thenCompose(page -> {
              pages.add(page);
              return read(epoch, shard, BackupPages.next(page), pages);
            });
  }
}
