package io.tidemark.connectors.files;

import io.tidemark.connectors.ProgressKeeper;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.SourceType;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.FileList;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.ObjectStoreFailure;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Finds a source's files. A file becomes part of the log when the catalog lists it, so the log's
 * end is always known. That proves no freshness: only a look that has left out no file does. It
 * belongs to the leader's loop.
 */
final class FilesMonitor implements SourceMonitor, SourceMonitor.Listing, ProgressKeeper {
  private static final long PERIOD_NANOS = Duration.ofSeconds(4).toNanos();

  private final FilesSource source;
  private final Clock clock;
  private final Executor pool;
  private final SourceType.Surroundings surroundings;
  private final ListRoom.Claim room;
  private FileSurvey survey;
  private Relation.Source committed;
  private FileLog log;
  private volatile long[] ends;
  private volatile boolean isClosed;

  /** When the last look began that has left out no file, or 0. */
  private volatile long wholeMillis;

  private long wantedMillis;
  private long beganNanos;
  private @Nullable Look running;

  /** The last look, once the committed list has all that it found. */
  private volatile @Nullable Outcome last;

  /** The same, while its list is on its way into the log. */
  private @Nullable Outcome proposed;

  private record Look(
      long startedMillis,
      @Nullable FileList base,
      int countersBefore,
      CompletableFuture<FileSurvey.Result> result) {}

  private record Outcome(
      long startedMillis, @Nullable FileList files, @Nullable ObjectStoreFailure failure) {}

  FilesMonitor(FilesSource source, SourceType.Surroundings surroundings) {
    this.source = source;
    this.surroundings = surroundings;
    clock = surroundings.clock();
    pool = surroundings.pool();
    room = ListRoom.of(surroundings).claim(source.place());
    survey = new FileSurvey(source, room, surroundings);
    committed = source.source();
    log = FileLog.of(committed.files(), source.partitions());
    ends = log.ends();
  }

  @Override
  public Finding latest() {
    Outcome known = last;
    long nowMillis = clock.wallMillis();
    // The ends are set first, so they have all that this look has found.
    long lookedMillis = Math.min(wholeMillis, nowMillis);
    Found found = Found.listed(source.identity(), ends, nowMillis, lookedMillis);
    return known != null
            && known.failure != null
            && known.failure.isPassing()
            && found.punctualMillis() < nowMillis
        ? new Unreachable(known.failure.getMessage())
        : found;
  }

  @Override
  public Listing listing() {
    return this;
  }

  @Override
  public ProgressKeeper keeper() {
    return this;
  }

  @Override
  public @Nullable String whyHeld(Relation.Source unused) {
    Outcome known = last;
    if (known == null) {
      return null;
    } else if (known.failure != null) {
      return known.failure.getMessage();
    }
    // A prefix that is yet to be filled looks like a mistyped one, so this refuses nothing.
    return known.files == null ? source.place().withoutFiles() : null;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // It spares each epoch a comparison of the lists.
  public void follow(Relation.Source newest) {
    if (newest.files() != committed.files()) {
      log = FileLog.of(newest.files(), source.partitions());
      ends = log.ends();
    }
    if (!newest.columns().equals(committed.columns())) {
      // What is known of files that are not yet listed holds only for the former columns.
      survey =
          new FileSurvey(
              FilesSource.of(newest, new SourceOptions(newest.options())), room, surroundings);
      running = null;
    }
    committed = newest;
    if (proposed != null && Objects.equals(proposed.files, newest.files())) {
      last = proposed;
      wholeMillis = proposed.failure == null ? proposed.startedMillis : wholeMillis;
      proposed = null;
    }
  }

  @Override
  public @Nullable Amendment amend(Relation.Source definition, long[] offsets, int countersBefore) {
    Look look = running;
    if (look == null) {
      if (proposed == null && isDue()) {
        begin(definition.files(), offsets, countersBefore);
      }
      return null;
    } else if (!look.result.isDone()) {
      return null;
    }
    running = null;
    if (!Objects.equals(look.base, definition.files()) || countersBefore != look.countersBefore) {
      return null;
    }

    FileSurvey.Result result =
        look.result.isCompletedExceptionally()
            ? new FileSurvey.Result(
                null, List.of(), ObjectStoreFailure.of(look.result.exceptionNow()))
            : look.result.resultNow();
    FileList files = result.files();
    proposed = new Outcome(look.startedMillis, files == null ? look.base : files, result.failure());
    follow(committed);
    return files == null ? null : new Amendment(definition.withFiles(files), result.doubts());
  }

  private boolean isDue() {
    Outcome known = last;
    return known == null
        || known.startedMillis < wantedMillis
        || clock.nanos() - beganNanos >= PERIOD_NANOS;
  }

  private void begin(@Nullable FileList base, long[] offsets, int countersBefore) {
    beganNanos = clock.nanos();
    FileSurvey current = survey;
    Outcome known = last;
    boolean retries = known != null && known.startedMillis < wantedMillis;
    running =
        new Look(
            Math.max(clock.wallMillis(), wantedMillis),
            base,
            countersBefore,
            CompletableFuture.supplyAsync(
                () ->
                    current.look(
                        FileLog.of(base, source.partitions()),
                        offsets,
                        countersBefore,
                        retries,
                        () -> isClosed),
                pool));
  }

  @Override
  public boolean isWholeAsOf(long millis) {
    wantedMillis = Math.max(wantedMillis, millis);
    Outcome known = last;
    // A list that is on its way may take away what the view would count.
    return known != null
        && known.startedMillis >= millis
        && known.failure == null
        && proposed == null;
  }

  @Override
  public List<SourceGaps.Gap> struck() {
    return FileLog.of(committed.files(), source.partitions()).offsetsOf(FoundFile.Fate.VOID, ends);
  }

  @Override
  public boolean isFinished() {
    // Other options make another monitor, so all its looks have begun after the statement.
    Outcome known = last;
    return source.isFinished() && known != null && known.failure == null && proposed == null;
  }

  @Override
  public List<SourceGaps.Gap> goneBefore(long[] offsets) {
    return log.goneBefore(offsets);
  }

  @Override
  public @Nullable String refusalSince(long millis) {
    Outcome known = last;
    return known != null
            && known.startedMillis >= millis
            && known.failure != null
            && !known.failure.isPassing()
        ? "source %s cannot be read whole: %s"
            .formatted(committed.name(), known.failure.getMessage())
        : null;
  }

  @Override
  public void close() {
    isClosed = true;
    room.close();
  }
}
