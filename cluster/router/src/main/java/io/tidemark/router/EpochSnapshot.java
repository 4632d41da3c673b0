package io.tidemark.router;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.postgres.CatalogRows;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.ServingReplicas;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.query.BackupPages;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.ReadCache;
import io.tidemark.router.rows.HistoryRows;
import io.tidemark.router.rows.SystemRows;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableDirectory;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A committed epoch, read through a gateway's connection to the cluster. */
final class EpochSnapshot implements Snapshot {
  /**
   * What the replicas in this process can tell about all tables at this epoch.
   *
   * @param missing the shards of which they know nothing
   */
  private record Holdings(TableDirectory directory, BitSet missing) {}

  private final ClusterClient client;
  private final EpochFeed.Heard heard;
  private final Stamp stamp;
  private final List<RelationStatus> errors;
  private final BurstAges bursts;
  private final SourceRefusals refusals;
  private final Set<RelationId> askedFor = ConcurrentHashMap.newKeySet();
  private final boolean isPinned;
  private final int shardCount;
  private final long heardNanos;
  private final @Nullable ShardReader[] readers;
  private volatile @Nullable Holdings holdings;

  /** The time of day at {@code heardNanos}, by the clocks of other nodes. */
  private volatile long heardMillis;

  EpochSnapshot(
      ClusterClient client, EpochFeed.Heard heard, int shardCount, @Nullable EpochSnapshot last) {
    this(
        client,
        heard,
        shardCount,
        SourceRefusals.readErrors(heard.epoch(), heard.catalog()),
        last == null ? BurstAges.NONE : last.bursts,
        false);
  }

  private EpochSnapshot(
      ClusterClient client,
      EpochFeed.Heard heard,
      int shardCount,
      List<RelationStatus> errors,
      BurstAges earlierBursts,
      boolean isPinned) {
    this.isPinned = isPinned;
    this.client = client;
    this.heard = heard;
    this.stamp = heard.epoch().stamp();
    this.errors =
        errors.stream()
            .map(each ->
                each instanceof TableLock lock && lock.isInDoubtAt(heard.epoch().timeMicros())
                    ? lock.withPrior(null)
                    : each)
            .toList();
    this.shardCount = shardCount;
    this.readers = new ShardReader[shardCount];
    this.heardNanos = client.clock().nanos();
    this.heardMillis = heard.epoch().wallMillis();
    this.bursts = earlierBursts.then(errors, heardNanos);
    this.refusals = new SourceRefusals(heard.epoch(), heard.catalog());
  }

  /** Takes another node's time of day, for an epoch that was not new when it was heard. */
  void noteTime(long wallMillis) {
    heardMillis = Math.max(heardMillis, wallMillis - millisSinceHeard());
  }

  private long millisSinceHeard() {
    return (client.clock().nanos() - heardNanos) / 1_000_000;
  }

  @Override
  public long epoch() {
    return stamp.epoch();
  }

  boolean precedesRest() {
    return heard.epoch().precedesRest();
  }

  long heardNanos() {
    return heardNanos;
  }

  @Override
  public long timeMicros() {
    return heard.epoch().timeMicros();
  }

  @Override
  public String serverOf(RelationId source) {
    return SlotState.of(committed().sources().get(source)).server();
  }

  @Override
  public Catalog catalog() {
    return heard.catalog();
  }

  @Override
  public List<RelationStatus> errors() {
    return errors;
  }

  @Override
  public boolean endsSoon(RelationStatus status) {
    return Snapshot.super.endsSoon(status)
        && !(status instanceof WorkLeft.Bursting && bursts.isLong(status.view()));
  }

  @Override
  public Optional<RelationStatus.Skewed> skewAmong(List<RelationId> reads) {
    return isPinned ? Optional.empty() : refusals.skewAmong(reads);
  }

  @Override
  public boolean isTimeAhead() {
    return heard.epoch().isTimeAhead();
  }

  @Override
  public void checkTime() {
    if (isTimeAhead()) {
      String lead = heard.epoch().describeLead();
      throw isPinned
          ? new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "at the pinned epoch, " + lead)
          : new SqlException(SqlState.CANNOT_CONNECT_NOW, lead);
    }
  }

  @Override
  public boolean isPinned() {
    return isPinned;
  }

  @Override
  public Snapshot underPin() {
    return errors.stream().noneMatch(RelationStatus::isRetryable)
            && !isTimeAhead()
            && !refusals.hasTrails()
        ? this
        : new EpochSnapshot(client, heard, shardCount, errors, bursts, true);
  }

  @Override
  public Duration staleness(RelationId relation) {
    return ageOf(relation, true);
  }

  @Override
  public Duration delay(RelationId relation) {
    return ageOf(relation, false);
  }

  @Override
  public boolean awaitsLook(List<RelationId> reads, Duration limit, boolean needsSlack) {
    if (isPinned || !refusals.hasFiles()) {
      return false;
    }
    boolean awaits = false;
    for (RelationId source : refusals.filesUnder(reads)) {
      Duration staleness = staleness(source);
      if (staleness.multipliedBy(2).compareTo(limit) > 0 && delay(source).compareTo(limit) <= 0) {
        if (lastWithFilesOf(source).askedFor.add(source)) {
          client.wakeUp().askForLook(source);
        }
        awaits |= needsSlack || staleness.compareTo(limit) > 0;
      }
    }
    return awaits;
  }

  /** A later look that has found no further file shows that this epoch still has them all. */
  private EpochSnapshot lastWithFilesOf(RelationId source) {
    if (isPinned || !refusals.isOfFiles(source)) {
      return this;
    }
    EpochSnapshot newest = (EpochSnapshot) client.newest();
    SourceProgress own = heard.epoch().sources().get(source);
    SourceProgress later = newest.heard.epoch().sources().get(source);
    return own != null
            && later != null
            && newest.epoch() > epoch()
            && own.identity().equals(later.identity())
            && Arrays.equals(own.offsets(), later.offsets())
        ? newest
        : this;
  }

  private Duration ageOf(RelationId relation, boolean withFinding) {
    return switch (catalog().get(relation)) {
      case Relation.View view ->
          view.reads().stream()
              .map(input -> ageOf(input, withFinding))
              .max(Comparator.naturalOrder())
              .orElse(Duration.ZERO);
      case Relation.SourceTable table ->
          RelationStatus.all(RelationStatus.HalfApplied.class, errors)
              .filter(half -> half.view().equals(relation))
              .map(half -> ageOf(half.wholeMillis()))
              .findAny()
              .orElseGet(() -> ageOf(table.source(), withFinding));
      case Relation.Source source when source.id().value() >= Catalog.FIRST_USER_ID -> {
        SourceProgress progress = lastWithFilesOf(relation).heard.epoch().sources().get(relation);
        yield ageOf(
            progress == null
                ? 0
                : withFinding ? progress.currentMillis() : progress.punctualMillis(source));
      }
      default -> Duration.ZERO;
    };
  }

  /**
   * Whichever clock is ahead counts, so that skew can refuse a fresh read but not pass a stale one.
   */
  private Duration ageOf(long millis) {
    long nowMillis = Math.max(client.clock().wallMillis(), heardMillis + millisSinceHeard());
    return Duration.ofMillis(nowMillis - Math.max(0, millis));
  }

  @Override
  public CompletableFuture<Batch> rows(Relation.Virtual table) {
    if (table.id().equals(SystemRelations.SOURCE_OFFSETS.id())) {
      return CompletableFuture.completedFuture(SystemRows.sourceOffsets(heard.epoch(), catalog()));
    }
    if (table.id().equals(SystemRelations.VIEW_OFFSETS.id())) {
      return CompletableFuture.completedFuture(HistoryRows.viewOffsets(heard.epoch(), catalog()));
    }
    if (table.id().equals(SystemRelations.SOURCE_GAPS.id())) {
      return CompletableFuture.completedFuture(HistoryRows.sourceGaps(catalog()));
    }
    if (table.id().equals(SystemRelations.FAILURES.id())) {
      return client
          .formulas()
          .count(this)
          .thenApply(counts -> HistoryRows.failures(heard.epoch(), catalog(), counts));
    }
    if (table.id().equals(SystemRelations.SOURCES.id())) {
      return client
          .report()
          .thenApply(report -> SystemRows.sources(report, heard.epoch(), catalog()));
    }
    if (table.id().equals(SystemRelations.VIEW_COSTS.id())) {
      return client.costs().thenApply(SystemRows::viewCosts);
    }
    if (table.id().equals(SystemRelations.PROGRESS.id())) {
      return client.workers().thenApply(SystemRows::progress);
    }
    if (table.id().equals(SystemRelations.STORAGE.id())) {
      return client.workers().thenApply(SystemRows::storage);
    }
    if (table.id().equals(SystemRelations.EPOCH_STEPS.id())) {
      return client.steps().thenApply(SystemRows::epochSteps);
    }
    if (table.id().equals(SystemRelations.AUDIT_LOG.id())) {
      return client.auditLog().thenApply(SystemRows::auditLog);
    }
    if (table.id().equals(SystemRelations.INCIDENTS.id())) {
      return client.lastDay().thenApply(SystemRows::incidents);
    }
    if (table.id().equals(SystemRelations.FRESHNESS.id())) {
      return client.lastDay().thenApply(SystemRows::freshness);
    }
    if (table.id().equals(SystemRelations.SESSIONS.id())) {
      return client.sessions().rows();
    }
    if (CatalogSchema.find(table.id()).isPresent()) {
      return CompletableFuture.completedFuture(CatalogRows.of(table, catalog()));
    }
    return DefinitionRows.of(table, this)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> client.report().thenApply(report -> SystemRows.of(table, report)));
  }

  @Override
  public byte[] origin() {
    return Codec.encodeCompactly(new RestorePoint(shardCount, heard.epoch(), catalog()));
  }

  @Override
  public CompletableFuture<byte[]> backupPage(int shard, byte[] position) {
    Map<TableId, Long> earlier = BackupPages.tablesOf(heard.epoch().wholeEpochs(), catalog());
    return read(shard, BackupPages.request(position, earlier), true);
  }

  @Override
  public Hold hold() {
    return client.hold(epoch());
  }

  @Override
  public boolean awaitsReplicas() {
    ServingReplicas serving = client.localShards().serving();
    return serving != null && serving.reach(stamp).state() != Future.State.SUCCESS;
  }

  @Override
  public void readTogether(Runnable work) {
    client.gatheringReads(work);
  }

  @Override
  public int shardCount() {
    return shardCount;
  }

  @Override
  public @Nullable ShardReader local(int shard) {
    // A race only makes a second reader.
    ShardReader reader = readers[shard];
    if (reader == null) {
      reader = client.localShards().readers().snapshot(shard, stamp);
      readers[shard] = reader;
    }
    return reader;
  }

  @Override
  public CompletableFuture<byte[]> read(int shard, byte[] request, boolean bulk) {
    if (!bulk) {
      return client.batches().read(stamp, shard, request);
    }
    Scan scan = startScan();
    CompletableFuture<byte[]> answer = scan.read(shard, request);
    var _ = answer.whenComplete((_, _) -> scan.close());
    return answer;
  }

  @Override
  public Object workerOf(int shard) {
    return client.reads().workerOf(shard);
  }

  @Override
  public CompletableFuture<byte[]> readAtWorker(int shard, byte[] request) {
    return client.reads().readAtWorker(stamp, shard, request);
  }

  @Override
  public Scan startScan() {
    return client.reads().startScan(stamp);
  }

  @Override
  public QueryMemory memory() {
    return client.reads().memory();
  }

  @Override
  public ReadCache cache() {
    return client.reads().cache();
  }

  @Override
  public BitSet shardsWith(TableId table) {
    Holdings known = holdings();
    BitSet shards = (BitSet) known.missing.clone();
    known.directory.addShardsWith(table, epoch(), shardCount, shards);
    return shards;
  }

  @Override
  public long unchangedSince(TableId table, boolean singleton, long epoch) {
    TableDirectory present = client.localShards().directory().get();
    if (present == null || present.lastChange(table) >= epoch) {
      return epoch;
    }
    Holdings known = holdings();
    boolean knowsAll =
        singleton ? !known.missing.get(Dataflow.SINGLETON_SHARD) : known.missing.isEmpty();
    return knowsAll ? Math.min(epoch, known.directory.lastChange(table)) : epoch;
  }

  private Holdings holdings() {
    Holdings known = holdings;
    if (known == null) {
      LocalShards local = client.localShards();
      TableDirectory directory = local.directory().get();
      BitSet missing = new BitSet();
      for (int shard = 0; directory != null && shard < shardCount; shard++) {
        missing.set(shard, local.readers().snapshot(shard, stamp) == null);
      }
      // A store that was opened meanwhile has a directory of its own.
      if (directory == null || !directory.equals(local.directory().get())) {
        directory = new TableDirectory();
        missing.set(0, shardCount);
      }
      known = new Holdings(directory, missing);
      holdings = known;
    }
    return known;
  }

  /** Returns the epochs that users had pinned when this one was announced. */
  List<Long> pinned() {
    return heard.pinned();
  }

  CommittedEpoch committed() {
    return heard.epoch();
  }

  Map<RelationId, SourceProgress> sources() {
    return heard.epoch().sources();
  }

  @Override
  public boolean contains(String source, int partition, long offset) {
    return contains(source(source).id(), partition, offset);
  }

  boolean contains(RelationId id, int partition, long offset) {
    if (partition < 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "there is no partition " + partition);
    }
    long[] offsets = sources().containsKey(id) ? heard.epoch().shownOffsets(id) : new long[0];
    return partition < offsets.length && offsets[partition] > offset;
  }

  Relation.Source source(String name) {
    if (catalog().find(name).orElse(null) instanceof Relation.Source source) {
      return source;
    }
    throw new SqlException(
        SqlState.UNDEFINED_TABLE, "source \"%s\" does not exist".formatted(name));
  }
}
