package io.tidemark.connectors.files;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.tidemark.connectors.OffsetSet;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.parquet.DecodedRows;
import io.tidemark.connectors.parquet.FileColumns;
import io.tidemark.connectors.parquet.GroupRows;
import io.tidemark.connectors.parquet.PagesTooLarge;
import io.tidemark.connectors.parquet.ParquetInput;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.ObjectStoreFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads some partitions of a source's files. A few pieces are decoded at a time, the earliest
 * first, and the lanes take their slices.
 */
final class FilesReader implements SourceReader {
  /** More than the lanes need to be busy, since each waits for the store now and then. */
  private static final int MOST_LOADS = 12;

  private static final long KEPT_FOOTER_BYTES = 16 << 20;
  private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  private final FilesSource source;
  private final FileFolder folder;
  private final ReadingRoom room;
  private final Clock clock;
  private final Executor pool;
  private final BitSet wanted;
  private final Cache<FoundFile, FileColumns> footers =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(KEPT_FOOTER_BYTES)
          .<FoundFile, FileColumns>weigher(
              (_, each) -> (int) Math.min(each.heapBytes(), KEPT_FOOTER_BYTES / 2))
          .build();
  private final Map<Thread, ClaimedRows> deliveries = new ConcurrentHashMap<>();
  private final SortedMap<Integer, Partition> partitions = new TreeMap<>();

  /** Those that have a load, the oldest first. */
  private final List<Partition> loading = new ArrayList<>();

  private FileLog log;
  private long[] neededBefore = {};
  private OffsetSet leftOut = OffsetSet.NONE;
  private long expectedBytes;
  private long seenRefusals;
  private @Nullable SourceFailure failure;
  private volatile Runnable listener = () -> {};

  private static final class Partition {
    final int index;
    long position;
    long limit = UNLIMITED;
    @Nullable PieceLoad load;

    /** How many rows of the load's first slice have been taken. */
    int taken;

    @Nullable ObjectStoreFailure obstacle;
    long failedNanos;

    Partition(int index) {
      this.index = index;
    }
  }

  FilesReader(FilesSource source, SourceType.Surroundings surroundings, WantedColumns columns) {
    this.source = source;
    folder = source.folderIn(surroundings);
    room = ReadingRoom.of(surroundings);
    clock = surroundings.clock();
    pool = surroundings.pool();
    wanted = columns.columns();
    log = FileLog.of(source.source().files(), source.partitions());
  }

  @Override
  public synchronized void follow(Relation.Source later) {
    log = FileLog.of(later.files(), source.partitions());
  }

  @Override
  public synchronized void seek(String identity, int partition, long offset) {
    if (!identity.equals(source.identity())) {
      failure = new SourceFailure(SourceFailure.Kind.OTHER, "the offsets belong to other files");
    }
    Partition sought = partitions.computeIfAbsent(partition, Partition::new);
    unload(sought);
    sought.position = offset;
    sought.obstacle = null;
  }

  @Override
  public synchronized void unassign(int partition) {
    Partition gone = partitions.remove(partition);
    if (gone != null) {
      unload(gone);
    }
  }

  @Override
  public synchronized void needsAllBefore(long[] offsets) {
    neededBefore = offsets;
  }

  @Override
  public synchronized void leaveOut(OffsetSet offsets) {
    leftOut = offsets;
  }

  @Override
  public synchronized void limit(int partition, long endOffset) {
    requireNonNull(partitions.get(partition)).limit = endOffset;
  }

  @Override
  public boolean onArrival(Runnable onArrival) {
    listener = onArrival;
    return true;
  }

  @Override
  public int poll(int maxEvents, Sink sink) {
    List<ClaimedRows.Claim> claims = claim(maxEvents, sink);
    if (!claims.isEmpty()) {
      deliveries
          .computeIfAbsent(Thread.currentThread(), _ -> new ClaimedRows(source, wanted))
          .deliver(claims, sink);
    }
    return claims.stream().mapToInt(ClaimedRows.Claim::count).sum();
  }

  private synchronized List<ClaimedRows.Claim> claim(int maxEvents, Sink sink) {
    List<ClaimedRows.Claim> claims = new ArrayList<>();
    long events = 0;
    long bytes = 0;
    for (Partition partition : List.copyOf(loading)) {
      while (failure == null && events < maxEvents && bytes < sink.maxBytes()) {
        ClaimedRows.Claim claim =
            claimRows(partition, maxEvents - events, sink.maxBytes() - bytes, sink);
        if (claim == null) {
          break;
        }
        claims.add(claim);
        events += claim.count();
        bytes += claim.count() * bytesPerRow(requireNonNull(claim.slice()));
      }
    }
    List<Partition> idle = new ArrayList<>();
    for (Partition partition : partitions.values()) {
      if (failure == null && partition.load == null && leftIn(partition) > 0) {
        long blank = blankIn(partition);
        if (blank == 0) {
          idle.add(partition);
        } else if (events < maxEvents) {
          long count = Math.min(maxEvents - events, blank);
          partition.obstacle = null;
          claims.add(take(partition, Math.min(count, leftIn(partition)), null, sink));
          events += claims.getLast().count();
        }
      }
    }
    load(idle, sink);
    return claims;
  }

  private long bytesPerRow(DecodedRows slice) {
    return slice.bytes() / slice.size() + Long.BYTES * (1L + wanted.cardinality());
  }

  private long leftIn(Partition partition) {
    return Math.min(partition.limit, log.endOf(partition.index)) - partition.position;
  }

  private FileLog.Piece pieceOf(Partition partition) {
    return partition.load == null
        ? log.pieceAt(partition.index, partition.position)
        : partition.load.piece;
  }

  /** Returns how many of the next offsets hold nothing, which only the catalog decides. */
  private long blankIn(Partition partition) {
    FileLog.Piece piece = pieceOf(partition);
    long end =
        log.files.get(piece.file()).isVoid()
            ? piece.to()
            : Math.min(piece.to(), leftOut.past(partition.index, partition.position));
    return end - partition.position;
  }

  private ClaimedRows.@Nullable Claim claimRows(
      Partition partition, long mostEvents, long mostBytes, Sink sink) {
    PieceLoad load = partition.load;
    if (load == null || leftIn(partition) <= 0) {
      return null;
    }
    DecodedRows slice = load.peek();
    if (slice == null) {
      RuntimeException thrown = load.failure();
      if (thrown != null) {
        noteFailure(partition, load, thrown, sink);
      }
      return null;
    }
    // A file that was listed before any view read the source has had no proof.
    long firstRow =
        load.piece.firstRow() + partition.position - load.piece.from() - partition.taken;
    String refusal = sink.isReplay() ? null : source.whyRefused(load.file.name(), firstRow, slice);
    if (refusal != null) {
      noteFailure(partition, load, new ObjectStoreFailure(refusal, false), sink);
      return null;
    }
    long count =
        Math.min(
            Math.min(slice.size() - partition.taken, leftIn(partition)),
            Math.clamp(mostBytes / bytesPerRow(slice), 1, mostEvents));
    if (!load.checksAll
        && !sink.hasAccepted(partition.index, partition.position, partition.position + count)) {
      // The source has since forgotten its verdicts, which only all columns can now give.
      unload(partition);
      return null;
    }
    partition.obstacle = null;
    ClaimedRows.Claim claim = take(partition, count, slice, sink);
    partition.taken += claim.count();
    if (partition.taken == slice.size()) {
      partition.taken = 0;
      load.remove();
    }
    if (partition.position == load.piece.to()) {
      expectedBytes = load.peakBytes();
      unload(partition);
    }
    return claim;
  }

  private ClaimedRows.Claim take(
      Partition partition, long count, @Nullable DecodedRows slice, Sink sink) {
    FileLog.Piece piece = pieceOf(partition);
    long from = partition.position;
    sink.claimed(partition.index, from + count - 1);
    partition.position += count;
    return new ClaimedRows.Claim(
        partition.index,
        from,
        (int) count,
        piece,
        log.files.get(piece.file()),
        slice,
        partition.taken);
  }

  private void noteFailure(
      Partition partition, PieceLoad load, RuntimeException thrown, Sink sink) {
    unload(partition);
    if (thrown instanceof PagesTooLarge) {
      expectedBytes = Math.max(expectedBytes, load.peakBytes());
      return;
    }
    footers.invalidate(load.file);
    ObjectStoreFailure cause = ObjectStoreFailure.of(thrown);
    boolean isNeeded =
        partition.index < neededBefore.length && partition.position < neededBefore[partition.index];
    if (!cause.isPassing() && (isNeeded || sink.isReplay())) {
      failure = new SourceFailure(SourceFailure.Kind.HISTORY_GONE, describe(cause));
    } else {
      partition.obstacle = cause;
      partition.failedNanos = clock.nanos();
    }
  }

  private static String describe(ObjectStoreFailure cause) {
    return cause.getMessage()
        + (cause.isLoss()
            ? "; put the file back as it was, or name it in the option skip_files"
            : "");
  }

  private void load(List<Partition> idle, Sink sink) {
    idle.removeIf(each -> each.obstacle != null && clock.nanos() - each.failedNanos < RETRY_NANOS);
    boolean othersWait = seenRefusals != room.refusals();
    seenRefusals = room.refusals();
    for (Partition partition : List.copyOf(loading)) {
      if (leftIn(partition) <= 0 && (othersWait || !idle.isEmpty())) {
        // What it holds may be just what keeps its limit from moving.
        unload(partition);
      }
    }
    if (loading.size() < MOST_LOADS) {
      idle.sort(Comparator.comparing(this::pieceOf, Comparator.comparingInt(FileLog.Piece::turn)));
      for (Partition partition : idle) {
        if (loading.size() == MOST_LOADS || !begin(partition, sink)) {
          break;
        }
      }
    }
    loading.forEach(partition -> requireNonNull(partition.load).refill(pool));
  }

  /** Returns false if there is no room for as much as the last piece took. */
  private boolean begin(Partition partition, Sink sink) {
    ReadingRoom.Seat seat = room.seat();
    if (!seat.tryReserve(expectedBytes)) {
      return false;
    }
    FileLog.Piece piece = pieceOf(partition);
    FoundFile file = log.files.get(piece.file());
    int firstRow = (int) (partition.position - piece.from());
    boolean checksAll = !sink.hasAccepted(partition.index, partition.position, piece.to());
    partition.load =
        new PieceLoad(
            piece,
            file,
            partition.position,
            checksAll,
            memory ->
                GroupRows.open(
                    open(file, memory), piece.group(), firstRow, wanted, checksAll, memory),
            seat,
            () -> listener.run());
    loading.add(partition);
    return true;
  }

  /** The groups of one file are read side by side, and wait for one read of its footer. */
  private FileColumns open(FoundFile file, LongConsumer memory) {
    try {
      return file.groupRows().length > 1
          ? footers.get(file, () -> readFooter(file, memory))
          : readFooter(file, memory);
    } catch (ExecutionException | UncheckedExecutionException e) {
      throw (RuntimeException) requireNonNull(e.getCause());
    }
  }

  private FileColumns readFooter(FoundFile file, LongConsumer memory) {
    ParquetInput input = folder.open(file.object(), memory);
    if (input.checksum() != file.checksum()) {
      throw ObjectStoreFailure.unreadable(source.place().urlOf(file.name()) + " has changed");
    }
    return new FileColumns(input, source.shape());
  }

  private void unload(Partition partition) {
    if (partition.load != null) {
      partition.load.close();
      partition.load = null;
      partition.taken = 0;
      loading.remove(partition);
    }
  }

  @Override
  public synchronized long position(int partition) {
    return requireNonNull(partitions.get(partition)).position;
  }

  @Override
  public synchronized long eventsLeft() {
    return partitions.values().stream()
        .mapToLong(each -> Math.max(0, log.endOf(each.index) - each.position))
        .sum();
  }

  @Override
  public synchronized Optional<String> failure() {
    return Optional.ofNullable(failure).map(SourceFailure::message);
  }

  @Override
  public synchronized SourceFailure.Kind failureKind() {
    return failure == null ? SourceFailure.Kind.OTHER : failure.kind();
  }

  @Override
  public synchronized Optional<String> obstacle() {
    return obstacles().findFirst().map(FilesReader::describe);
  }

  @Override
  public synchronized boolean isCutOff() {
    return obstacles().anyMatch(ObjectStoreFailure::isPassing);
  }

  private Stream<ObjectStoreFailure> obstacles() {
    return partitions.values().stream().flatMap(each -> Stream.ofNullable(each.obstacle));
  }

  @Override
  public synchronized void close() {
    partitions.values().forEach(this::unload);
    partitions.clear();
  }
}
