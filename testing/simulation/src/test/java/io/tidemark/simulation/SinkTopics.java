package io.tidemark.simulation;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SinkTarget;
import io.tidemark.connectors.SinkTarget.Changes;
import io.tidemark.connectors.TargetSurvey;
import io.tidemark.fakes.Simulation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.Vector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The brokers that sinks write to. As Kafka does, they fence a slice's writer when the next opens.
 */
final class SinkTopics {
  private final Simulation simulation;
  private final Map<String, List<Change>> topics = new HashMap<>();
  private final SequencedMap<String, String> positions = new LinkedHashMap<>();
  private final Map<String, String> topicOfSlice = new HashMap<>();
  private final Map<String, String> lastWriters = new HashMap<>();
  private final Map<String, Object> writers = new HashMap<>();
  private final Set<String> opened = new HashSet<>();

  /** Whether calls can take seconds, and fail before or after they have had their effect. */
  boolean flaky;

  boolean away;

  /** The topics that have lost a marker, until a writer verifies them. */
  final Set<String> hanging = new HashSet<>();

  /** What writers say of their consumers. */
  String holdup;

  /** Writers that begin to open wait for this. */
  CompletableFuture<?> gate = CompletableFuture.completedFuture(true);

  /** The next commit waits for this, as on a node that is frozen. */
  CompletableFuture<?> thaw = CompletableFuture.completedFuture(true);

  /** One record. Its rows are their values with spaces between, or null. */
  record Change(long epoch, boolean isSnapshot, String key, String before, String after) {}

  SinkTopics(Simulation simulation) {
    this.simulation = simulation;
  }

  List<Change> of(String topic) {
    return topics.computeIfAbsent(topic, _ -> new ArrayList<>());
  }

  /**
   * Returns the rows that a topic has at an epoch, and checks that each change follows the last.
   */
  List<String> rowsAt(String topic, long epoch) {
    Map<String, Change> latest = new HashMap<>();
    List<Change> appended = new ArrayList<>();
    for (Change change : of(topic)) {
      if (change.epoch <= epoch && change.key.isEmpty()) {
        appended.add(change);
      } else if (change.epoch <= epoch) {
        Change last = latest.put(change.key, change);
        if (Objects.equals(change.before, change.after)
            || !Objects.equals(change.before, last == null ? null : last.after)
            || (last != null && last.epoch >= change.epoch)) {
          throw new AssertionError("%s has %s after %s".formatted(topic, change, last));
        }
      }
    }
    return Stream.concat(appended.stream(), latest.values().stream())
        .map(Change::after)
        .filter(Objects::nonNull)
        .sorted()
        .toList();
  }

  /** Has another program write to a topic. */
  void intrude(String topic) {
    lastWriters.put(topic, "another");
  }

  void forgetPositions() {
    positions.clear();
    writers.clear();
  }

  void rewritePositions(UnaryOperator<String> change) {
    positions.replaceAll((_, position) -> change.apply(position));
    writers.clear();
  }

  SinkTarget target(Sink sink) {
    return new SinkTarget() {
      @Override
      public CompletableFuture<SequencedMap<String, String>> positions(List<String> slices) {
        return call(() -> positionsAt(sink.topic()));
      }

      @Override
      public CompletableFuture<TargetSurvey> survey() {
        return call(() ->
            new TargetSurvey(
                !of(sink.topic()).isEmpty(),
                sinksAt(sink, opened),
                sinksAt(sink, positions.keySet()),
                null));
      }

      @Override
      public CompletableFuture<Optional<String>> doubtAboutEnd(List<String> slices) {
        return call(() ->
            Optional.ofNullable(lastWriters.get(sink.options().get("topic")))
                .filter(last -> !slices.contains(last))
                .map(_ -> "another writer's record follows its own"));
      }

      @Override
      public SliceWriter writer(String slice, long bufferBytes) {
        topicOfSlice.put(slice, sink.options().get("topic"));
        return new Writer(sink, slice);
      }
    };
  }

  private Set<String> sinksAt(Sink sink, Set<String> slices) {
    return slices.stream()
        .filter(slice -> topicOfSlice.get(slice).equals(sink.topic()))
        .map(SinkProgress.Identity::sinkOf)
        .collect(Collectors.toSet());
  }

  SequencedMap<String, String> positionsAt(String topic) {
    SequencedMap<String, String> found = new LinkedHashMap<>(positions);
    found.keySet().removeIf(slice -> !topicOfSlice.get(slice).equals(topic));
    return found;
  }

  private final class Writer implements SinkTarget.SliceWriter {
    private final Sink sink;
    private final String slice;

    Writer(Sink sink, String slice) {
      this.sink = sink;
      this.slice = slice;
    }

    @Override
    public CompletableFuture<Optional<String>> open() {
      return gate.thenCompose(_ -> call(this::takeOver))
          .thenCompose(_ -> call(() -> Optional.ofNullable(positions.get(slice))));
    }

    private boolean takeOver() {
      writers.put(slice, this);
      return opened.add(slice);
    }

    @Override
    public Map<String, String> foundPositions() {
      return positionsAt(sink.topic());
    }

    @Override
    public CompletableFuture<?> fenceEarlierSinks(List<String> sparedSinks) {
      return call(() ->
          writers
              .keySet()
              .removeIf(other ->
                  topicOfSlice.get(other).equals(topicOfSlice.get(slice))
                      && !sparedSinks.contains(SinkProgress.Identity.sinkOf(other))));
    }

    @Override
    public CompletableFuture<?> fence(List<String> slices) {
      return call(() -> writers.keySet().removeAll(slices));
    }

    @Override
    public CompletableFuture<?> verify() {
      return call(() -> hanging.remove(sink.options().get("topic")));
    }

    @Override
    public Optional<String> holdup() {
      return Optional.ofNullable(holdup);
    }

    @Override
    public CompletableFuture<?> commit(Iterator<Changes> changes, String position) {
      CompletableFuture<?> awaited = thaw;
      thaw = CompletableFuture.completedFuture(true);
      return awaited.thenCompose(_ -> write(changes, position));
    }

    private CompletableFuture<String> write(Iterator<Changes> changes, String position) {
      return call(() -> {
        if (!equals(writers.get(slice))) {
          throw new SinkFailure(SinkFailure.Kind.PASSING, "fenced");
        }
        List<Change> records = new ArrayList<>();
        changes.forEachRemaining(
            some -> IntStream.range(0, some.size()).forEach(i -> records.add(recordOf(some, i))));
        of(sink.options().get("topic")).addAll(records);
        records.forEach(_ -> lastWriters.put(sink.topic(), slice));
        return positions.putLast(slice, position);
      });
    }

    private Change recordOf(Changes some, int i) {
      return new Change(
          some.epoch(),
          some.isSnapshot(),
          text(sink.keyColumns(), some.keys(), Math.max(some.before()[i], some.after()[i])),
          text(sink.columns(), some.rows(), some.before()[i]),
          text(sink.columns(), some.rows(), some.after()[i]));
    }

    private static String text(List<Column> columns, Vector[] values, int row) {
      return row == Changes.NONE ? null : Session.text(new Batch(values, row + 1), columns, row);
    }

    @Override
    public void close() {}
  }

  private <T> CompletableFuture<T> call(Supplier<T> effect) {
    Executor later =
        task ->
            simulation.schedule(
                Duration.ofMillis(simulation.random().nextInt(isUnlucky() ? 3000 : 20)), task);
    return CompletableFuture.runAsync(this::mayFail, later)
        .thenApply(_ -> effect.get())
        .whenCompleteAsync((_, _) -> mayFail(), later);
  }

  private void mayFail() {
    if (away || isUnlucky()) {
      throw new SinkFailure(SinkFailure.Kind.PASSING, "no answer");
    }
  }

  private boolean isUnlucky() {
    return flaky && simulation.random().nextInt(30) == 0;
  }
}
