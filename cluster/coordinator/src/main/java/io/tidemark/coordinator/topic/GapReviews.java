package io.tidemark.coordinator.topic;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.topic.OpenGaps;
import io.tidemark.connectors.topic.TopicKeeper;
import io.tidemark.coordinator.sources.History;
import io.tidemark.coordinator.sources.SourceState;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.topic.KeyComparison.Latest;
import io.tidemark.coordinator.topic.KeyComparison.Vanished;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.progress.MissingKeys;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.GapReport.Question;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.source.WayOn;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.ToCoordinator.KeyPage;
import io.tidemark.runtime.Platform;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles the {@link OpenGaps} of upsert sources, each by a {@link KeyComparison}. It belongs to
 * the leader's loop. The next leader begins anew, since readers repeat their questions.
 */
public final class GapReviews implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GapReviews.class);
  private static final int MOST_AT_ONCE = 4;

  /** Each comparison holds a 64th of the heap in prints. */
  private static final int HEAP_BYTES_PER_KEY = 64 * Long.BYTES;

  /** Comparisons that nobody waits for take at most one in this many parts of a source's time. */
  private static final int REST_FACTOR = 20;

  private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long CAUGHT_UP_MILLIS = Duration.ofSeconds(5).toMillis();

  private record Review(
      KeyComparison comparison,
      List<Question> questions,
      List<Integer> partitions,
      long trustCount,
      long beganNanos,
      CompletableFuture<SortedMap<Integer, Vanished>> vanished) {}

  private final Platform platform;
  private final ClusterState state;
  private final SourceWatch watch;
  private final Connectors connectors;
  private final Executor threads;
  private final Consumer<CommitLogRecord> log;
  private final SortedMap<RelationId, Review> running = new TreeMap<>();

  public GapReviews(
      Platform platform,
      ClusterState state,
      SourceWatch watch,
      Connectors connectors,
      Executor threads,
      Consumer<CommitLogRecord> log) {
    this.platform = platform;
    this.state = state;
    this.watch = watch;
    this.connectors = connectors;
    this.threads = threads;
    this.log = log;
  }

  public void receive(KeyPage page) {
    Review review = running.get(page.source());
    if (review != null) {
      review.comparison.receive(page);
    }
  }

  /** Does what is due, and returns whether the next epoch has news of it. */
  public boolean step() {
    running.values().removeIf(this::cancelIfMoot);
    boolean settled = false;
    for (Relation.Source source : state.history().newestCatalog().sources()) {
      SourceProgress progress = state.history().latest().sources().get(source.id());
      SourceMonitor.Found found =
          Upserts.feed(source) && watch.ownKeeper(source.id()) instanceof TopicKeeper
              ? watch.found(source.id())
              : null;
      if (progress == null
          || found == null
          || !found.identity().equals(progress.identity())
          || found.ends().length < progress.offsets().length
          || !isRead(source)) {
        continue;
      }
      Latest latest =
          new Latest(state.history().latest().stamp(), state.placement(), progress, found);
      Review review = running.get(source.id());
      if (review == null) {
        beginIfDue(source, latest);
      } else if (review.vanished.isDone()) {
        running.remove(source.id());
        finish(review, latest);
        settled = true;
      } else {
        review.comparison.inform(latest);
      }
    }
    return settled;
  }

  private OpenGaps gapsOf(RelationId source) {
    return watch.ownKeeper(source) instanceof TopicKeeper keeper ? keeper.gaps() : new OpenGaps();
  }

  private boolean isRead(Relation.Source source) {
    return SourceState.standstillOf(source, state) == null;
  }

  private boolean cancelIfMoot(Review review) {
    Relation.Source source = review.comparison.source;
    List<Question> open = gapsOf(source.id()).unanswered(source);
    boolean isMoot =
        !source.equals(state.history().newestCatalog().find(source.id()).orElse(null))
            || !isRead(source)
            || watch.isDown(source.id())
            || (review.questions.isEmpty()
                ? !open.isEmpty()
                : review.questions.stream().noneMatch(open::contains));
    if (isMoot) {
      review.comparison.cancel();
    }
    return isMoot;
  }

  private void beginIfDue(Relation.Source source, Latest latest) {
    OpenGaps gaps = gapsOf(source.id());
    SourceProgress progress = latest.progress();
    TopicState topic = TopicState.of(progress.connector());
    long[] offsets = progress.offsets();
    List<Question> questions = gaps.unanswered(source);
    long nowNanos = platform.clock().nanos();
    boolean isAwaited =
        !questions.isEmpty()
            || gaps.oweComparison(topic)
            || (topic.mayBeCompacted() && isNewlyAccepted(source, missingKeys(source, latest)));
    boolean isCaughtUp =
        progress.completeMillis() > platform.clock().wallMillis() - CAUGHT_UP_MILLIS;
    boolean isDue =
        isAwaited
            ? running.size() < MOST_AT_ONCE
                && (!questions.isEmpty() || !gaps.areBeingPassed())
                && questions.stream()
                    .allMatch(each ->
                        each.partition() < offsets.length
                            && offsets[each.partition()] == each.offset())
            : !gaps.areChecked(topic)
                && running.isEmpty()
                && progress.connector().mayBeCompacted()
                && isCaughtUp;
    if (!isDue || gaps.rests(nowNanos, isAwaited)) {
      return;
    }
    List<Integer> partitions =
        (questions.isEmpty()
                ? IntStream.range(0, offsets.length).boxed()
                : questions.stream().map(Question::partition))
            .filter(partition -> mustHaveAllKeys(latest, partition))
            .toList();
    KeyComparison comparison =
        new KeyComparison(
            new KeyComparison.Means(
                platform.clock(), platform.network(), platform.newRandom(), connectors),
            source,
            !questions.isEmpty(),
            platform.memory().heapBytes() / HEAP_BYTES_PER_KEY,
            latest);
    running.put(
        source.id(),
        new Review(
            comparison,
            questions,
            partitions,
            gaps.trustCount(),
            nowNanos,
            CompletableFuture.supplyAsync(() -> comparison.compare(partitions), threads)));
  }

  /**
   * Returns whether only a missed delete explains a row without a record. Retention does too, and
   * so does a change of how keys are read.
   */
  private static boolean mustHaveAllKeys(Latest latest, int partition) {
    return !History.of(latest.found())
            .partitionsLacking(latest.progress().origins())
            .contains(partition)
        && latest.progress().readingChange() == null;
  }

  private MissingKeys missingKeys(Relation.Source source, Latest latest) {
    return requireNonNullElse(
        gapsOf(source.id()).missingKeys(TopicState.of(latest.progress().connector())),
        new MissingKeys(0, new TreeMap<>()));
  }

  /** Returns whether a user has accepted a loss, and it is yet to be seen which keys that took. */
  private static boolean isNewlyAccepted(Relation.Source source, MissingKeys known) {
    return source.gaps().acceptedMillis() != known.acceptedMillis();
  }

  /**
   * Notes which keys some partitions lack, and returns why the source must stop, or null. Once a
   * loss has been accepted, it goes on without just those that were missing then.
   */
  private @Nullable String judge(Review review, List<Integer> partitions, Latest latest) {
    Relation.Source source = review.comparison.source;
    MissingKeys known = missingKeys(source, latest);
    long acceptedMillis = source.gaps().acceptedMillis();
    boolean takesStock = review.questions.isEmpty() && isNewlyAccepted(source, known);
    SortedMap<Integer, Long> prints = new TreeMap<>(known.prints());
    String loss = null;
    for (int partition : partitions) {
      Vanished lost = review.vanished.resultNow().get(partition);
      Long before = lost == null ? prints.remove(partition) : prints.put(partition, lost.prints);
      boolean isAccepted =
          acceptedMillis != 0
              && (takesStock || (lost != null && Objects.equals(before, lost.prints)));
      if (lost != null && !isAccepted && loss == null) {
        loss = describe(partition, lost);
      } else if (lost != null && takesStock) {
        LOG.warn(
            "Source {} keeps {} rows whose keys partition {} lacks, since it has accepted a loss",
            source.name(),
            lost.count,
            partition);
      }
    }
    MissingKeys now = new MissingKeys(takesStock ? acceptedMillis : known.acceptedMillis(), prints);
    if (!now.equals(known)) {
      gapsOf(source.id()).noteMissing(now);
    }
    return loss;
  }

  private void finish(Review review, Latest latest) {
    Relation.Source source = review.comparison.source;
    OpenGaps gaps = gapsOf(source.id());
    long nowNanos = platform.clock().nanos();
    long tookNanos = nowNanos - review.beganNanos;
    long restedNanos = nowNanos + REST_FACTOR * Math.max(RETRY_NANOS, tookNanos);
    if (review.vanished.isCompletedExceptionally()) {
      Throwable cause = review.vanished.exceptionNow();
      LOG.warn("The keys of source {} could not be compared: {}", source.name(), cause.toString());
      gaps.rest(nowNanos + Math.max(RETRY_NANOS, tookNanos), restedNanos, cause.getMessage());
      return;
    }
    LOG.info(
        "Compared the keys of source {} with its topic in {} ms",
        source.name(),
        tookNanos / 1_000_000);
    // A reader that has gone on meanwhile may have read the delete of a key that seems lost.
    List<Question> questions =
        review.questions.stream().filter(gaps.unanswered(source)::contains).toList();
    List<Integer> waiting = questions.stream().map(Question::partition).toList();
    String loss =
        judge(
            review,
            review.partitions.stream()
                .filter(partition -> review.questions.isEmpty() || waiting.contains(partition))
                .filter(partition -> mustHaveAllKeys(latest, partition))
                .toList(),
            latest);
    gaps.rest(loss == null ? nowNanos : nowNanos + RETRY_NANOS, restedNanos, null);
    if (loss != null) {
      log.accept(
          new CommitLogRecord.StopSource(
              source.id(), new SourceFailure(SourceFailure.Kind.RECORDS_GONE, loss)));
    } else if (review.questions.isEmpty()) {
      gaps.checked(review.trustCount);
    } else {
      gaps.clear(questions);
    }
  }

  private static String describe(int partition, Vanished lost) {
    return "partition %d lacks %d of the stored keys, such as %s, so compaction may have removed deletes that were unread for longer than delete.retention.ms; %s"
        .formatted(partition, lost.count, String.join(", ", lost.examples), WayOn.pastGap());
  }

  @Override
  public void close() {
    running.values().forEach(review -> review.comparison.cancel());
  }
}
