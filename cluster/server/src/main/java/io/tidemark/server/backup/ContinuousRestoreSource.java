package io.tidemark.server.backup;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.BackupExtent;
import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupManifest.Point;
import io.tidemark.protocol.BackupPiece;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.query.BackupPages;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.storage.Shard;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.Store;
import io.tidemark.storage.TableId;
import io.tidemark.types.Stamp;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One point of a continuous backup. Its calls throw {@link ObjectStoreFailure}. */
public final class ContinuousRestoreSource implements RestoreSource {
  private static final int READS_AHEAD = 8;

  private final BackupPrefix prefix;
  private final Executor readers;
  private final BackupManifest manifest;
  private final RestoreLease lease;
  private final RestorePoint origin;

  /** Each shard's base and then its deltas, in the order of their manifests. */
  private final List<BackupPiece> pieces = new ArrayList<>();

  private record Part(int shard, BackupExtent extent) {}

  /**
   * Finds the last point up to a time.
   *
   * @param options those by which the store was opened
   * @param readers runs several calls of the store at once
   */
  public ContinuousRestoreSource(
      ObjectStore store, Map<String, String> options, long untilMillis, Executor readers) {
    prefix = new BackupPrefix(store);
    this.readers = readers;
    manifest = prefix.manifest(choose(untilMillis).number());
    Point point = requireNonNull(manifest.newest());
    lease = new RestoreLease(prefix, point.firstNeeded());
    try {
      BackupManifest last = tip().manifest();
      if (oldestOf(last).firstNeeded() > point.firstNeeded()) {
        throw new ObjectStoreFailure(
            "epoch %d has just passed the backup's keep".formatted(point.epoch()), false);
      }
      BackupManifest.Contents contents = requireNonNull(manifest.contents());
      // An earlier copy may have taken the prefix over, and ended before its first point.
      String standing = (point.equals(last.newest()) ? last : manifest).standing();
      Catalog catalog =
          prefix
              .catalog(contents.catalog())
              .rewritingBackups(backup -> backup.restored(standing, options));
      for (Relation.Source source : catalog.sources()) {
        ArchiveOptions archive = ArchiveOptions.of(source);
        Map<String, String> known = source.options();
        if (archive != null) {
          known = archive.withSecretsOf(options);
        } else if (FilePlace.isReadBy(source)) {
          known = BackupDefinition.of("", known).restored("", options).options();
        }
        if (!known.equals(source.options())) {
          catalog = catalog.updating(source.withOptions(known)).asVersion(catalog.version());
        }
      }
      origin = new RestorePoint(manifest.chains().size(), contents.epoch(), catalog).restored();
      findPieces(point);
    } catch (RuntimeException e) {
      lease.close();
      throw e;
    }
  }

  /** Fails if a damaged manifest may have held a later point, which only the operator may forgo. */
  private Point choose(long untilMillis) {
    BackupPrefix.Tip tip = tip();
    Point oldest = oldestOf(tip.manifest());
    Predicate<BackupManifest> isInTime =
        each -> requireNonNull(each.newest()).timeMillis() <= untilMillis;
    BackupManifest found =
        Optional.of(tip.manifest())
            .filter(isInTime)
            .or(() -> prefix.lastThat(isInTime, oldest.number(), tip.manifest().number()))
            .orElseThrow(() -> {
              var _ = prefix.manifest(oldest.number());
              return new ObjectStoreFailure(
                  "it reaches back only to " + Instant.ofEpochMilli(oldest.timeMillis()), false);
            });
    Point point = requireNonNull(found.newest());
    if (found.number() < tip.lastNumber() && point.timeMillis() < untilMillis) {
      requireNothingAfter(found, isInTime);
    }
    return point;
  }

  private void requireNothingAfter(BackupManifest found, Predicate<BackupManifest> isInTime) {
    String obstacle;
    try {
      if (!isInTime.test(prefix.manifest(found.number() + 1))) {
        return;
      }
      obstacle = BackupPrefix.manifestName(found.number() + 1) + " can be read only at times";
    } catch (ObjectStoreFailure e) {
      obstacle = e.getMessage();
    }
    throw new ObjectStoreFailure(
        "%s; to take the last point before it, give --at %s"
            .formatted(obstacle, Instant.ofEpochMilli(requireNonNull(found.newest()).timeMillis())),
        false);
  }

  private BackupPrefix.Tip tip() {
    return prefix.tip().orElseThrow(() -> new ObjectStoreFailure("it holds no backup", false));
  }

  private static Point oldestOf(BackupManifest last) {
    return Optional.ofNullable(last.oldest())
        .orElseThrow(() -> new ObjectStoreFailure("its first upload has not finished", false));
  }

  private void findPieces(Point point) {
    List<BackupPiece> all = new ArrayList<>();
    readAhead(
        LongStream.rangeClosed(point.firstNeeded(), point.number()).boxed().toList(),
        prefix::manifest,
        (_, each) -> all.addAll(each.pieces()));
    Map<Integer, BackupPiece> bases = new HashMap<>();
    all.stream().filter(BackupPiece::isBase).forEach(base -> bases.put(base.shard(), base));
    all.stream().filter(piece -> piece.equals(bases.get(piece.shard()))).forEach(pieces::add);
    all.stream()
        .filter(piece ->
            !piece.isBase()
                && piece.end().epoch() > requireNonNull(bases.get(piece.shard())).end().epoch())
        .forEach(pieces::add);
  }

  @Override
  public RestorePoint origin() {
    return origin;
  }

  @Override
  public long timeMillis() {
    return requireNonNull(manifest.newest()).timeMillis();
  }

  @Override
  public long id() {
    return manifest.author().generationId() + manifest.number();
  }

  /** Neighbouring shards lie side by side in the objects, so one request gets several. */
  @Override
  public List<Integer> share(int share, int shares) {
    return IntStream.range(0, origin.shards())
        .filter(shard -> (long) shard * shares / origin.shards() == share)
        .boxed()
        .toList();
  }

  @Override
  public IntFunction<Pages> fetch(List<Integer> shards, Store scratch) {
    CommittedEpoch epoch = requireNonNull(manifest.contents()).epoch();
    Stamp stamp = epoch.stamp();
    Map<TableId, Long> earlier = BackupPages.tablesOf(epoch.wholeEpochs(), origin.catalog());
    Map<Integer, Shard.Import> replays = new HashMap<>();
    shards.forEach(shard -> replays.put(shard, scratch.create(shard).beginReplay(stamp.epoch())));
    readAhead(
        runsOf(replays.keySet()),
        this::read,
        (run, bytes) -> {
          for (Part part : run) {
            part.extent
                .blocksIn(bytes, run.getFirst().extent.offset())
                .forEach(requireNonNull(replays.get(part.shard))::accept);
          }
        });
    replays.values().forEach(Shard.Import::close);
    return shard ->
        pages -> {
          ShardReader rows = requireNonNull(scratch.shard(shard)).snapshot(stamp);
          List<Long> held =
              requireNonNull(scratch.shard(shard)).epochs().stream().map(Stamp::epoch).toList();
          if (rows == null || !held.containsAll(earlier.values())) {
            throw new ObjectStoreFailure(
                "shard %d does not reach %s".formatted(shard, stamp), false);
          }
          BackupPages.forEach(rows, earlier, pages);
          scratch.remove(shard);
        };
  }

  /** Returns the parts of some shards in order, with those together that one request can read. */
  private List<List<Part>> runsOf(Set<Integer> shards) {
    List<List<Part>> runs = new ArrayList<>();
    for (BackupPiece piece : pieces) {
      for (BackupExtent extent :
          shards.contains(piece.shard()) ? piece.extents() : List.<BackupExtent>of()) {
        BackupExtent before = runs.isEmpty() ? null : runs.getLast().getLast().extent;
        if (before == null
            || !before.object().equals(extent.object())
            || before.end() != extent.offset()) {
          runs.add(new ArrayList<>());
        }
        runs.getLast().add(new Part(piece.shard(), extent));
      }
    }
    return runs;
  }

  private byte[] read(List<Part> run) {
    BackupExtent first = run.getFirst().extent;
    return prefix
        .store()
        .read(first.object(), first.offset(), run.getLast().extent.end() - first.offset());
  }

  private <K, V> void readAhead(List<K> keys, Function<K, V> reading, BiConsumer<K, V> use) {
    Deque<CompletableFuture<V>> ahead = new ArrayDeque<>();
    Iterator<K> unread = keys.iterator();
    for (K key : keys) {
      while (ahead.size() < READS_AHEAD && unread.hasNext()) {
        K next = unread.next();
        ahead.add(CompletableFuture.supplyAsync(() -> reading.apply(next), readers));
      }
      use.accept(key, Restore.await(ahead.remove()));
      lease.renewIfDue();
    }
  }

  @Override
  public void close() {
    lease.close();
  }
}
