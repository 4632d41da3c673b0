package io.tidemark.connectors.standard;

import io.tidemark.connectors.Archivist;
import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.MirrorCheck;
import io.tidemark.connectors.SchemaSurvey;
import io.tidemark.connectors.SinkTarget;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.archive.ArchiveWork;
import io.tidemark.connectors.files.FilesConnector;
import io.tidemark.connectors.files.FilesSource;
import io.tidemark.connectors.files.ParquetCopies;
import io.tidemark.connectors.kafka.KafkaSource;
import io.tidemark.connectors.marketplace.MarketplaceSource;
import io.tidemark.connectors.postgres.PostgresSource;
import io.tidemark.connectors.postgres.SlotMonitor;
import io.tidemark.connectors.postgres.SlotReader;
import io.tidemark.connectors.sink.KafkaSink;
import io.tidemark.connectors.topic.TopicMonitor;
import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SecretOptions;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SourceStream;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.progress.StreamProgress;
import io.tidemark.plan.source.FileCopies;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.LoopPool;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.Platform;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The connectors that come with the engine. Safe from any thread. */
public final class StandardConnectors implements Connectors, AutoCloseable {
  private final SourceType.Surroundings surroundings;

  /** The readers, monitors and writers that were handed out and are still in use. */
  private final Set<AutoCloseable> handedOut =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  public StandardConnectors(Platform platform) {
    this(
        new NodeSurroundings(
            platform.clock(),
            platform.newLoop("source-starter"),
            platform.newLoop("source-lookup"),
            // At a lower priority than the lanes', an overload would let retention overtake the
            // archives.
            new LoopPool(() -> platform.newLaneLoop("archive")),
            platform::objectStore,
            platform.memory().fetches(),
            new ConcurrentHashMap<>()));
  }

  public StandardConnectors(SourceType.Surroundings surroundings) {
    this.surroundings = surroundings;
  }

  /** Throws a {@link SqlException} if a source or a sink is defined wrongly. It contacts nobody. */
  public static void validate(Relation relation) {
    if (relation instanceof Relation.Source source && SlotOptions.areIn(source)) {
      validate(source.options(), () -> new PostgresSource(source));
    } else if (relation instanceof Relation.Source source) {
      ArchiveOptions.check(source);
      validate(source.options(), () -> typeOf(source));
    } else {
      Sink sink = Sink.of(relation);
      validate(sink.options(), () -> new KafkaSink(sink, _ -> {}));
    }
  }

  /** A secret that a backup has left out can be what is wrong. */
  private static void validate(Map<String, String> options, Supplier<?> opening) {
    try {
      var _ = opening.get();
    } catch (SqlException e) {
      throw SecretOptions.missingFrom(options)
          .map(reason -> new SqlException(e.state(), e.getMessage() + "; " + reason))
          .orElse(e);
    }
  }

  public FileCopies fileCopies() {
    return new ParquetCopies(surroundings);
  }

  @Override
  public Archivist archivist() {
    return new ArchiveWork(
        surroundings,
        source -> ((KafkaSource) typeOf(source)).forArchive(surroundings, this::noted));
  }

  @Override
  public SinkTarget target(Sink sink) {
    return new KafkaSink(sink, handedOut::add);
  }

  /** The progress of a source must be kept while it waits for its secrets. */
  @Override
  public SourceMonitor monitor(Relation.Source source) {
    if (SlotOptions.areIn(source)) {
      return noted(new SlotMonitor(source, surroundings.clock()));
    }
    return SecretOptions.missingFrom(source.options())
        .map(reason ->
            FilePlace.isReadBy(source) ? FilesSource.blind(reason) : TopicMonitor.blind(reason))
        .orElseGet(() -> noted(typeOf(source).monitor(surroundings)));
  }

  @Override
  public SourceMonitor.@Nullable Amendment amendment(Relation.Source source, int countersBefore) {
    try {
      return FilePlace.isReadBy(source) ? FilesSource.withoutSkipped(source, countersBefore) : null;
    } catch (SqlException _) {
      // It lacks a secret since a restore. The change that gives that back comes here again.
      return null;
    }
  }

  @Override
  public SchemaSurvey survey(Relation.Source source) {
    return SecretOptions.missingFrom(source.options()).isEmpty()
            && !SlotOptions.areIn(source)
            && typeOf(source) instanceof KafkaSource kafka
        ? kafka.survey(surroundings)
        : Connectors.super.survey(source);
  }

  @Override
  public MirrorCheck checkMirror(Relation.Source source, StreamProgress read) {
    return SecretOptions.missingFrom(source.options())
        .map(MirrorCheck::failed)
        .orElseGet(() ->
            !SlotOptions.areIn(source) && typeOf(source) instanceof KafkaSource kafka
                ? noted(kafka.checkAsMirror(source, read, surroundings))
                : Connectors.super.checkMirror(source, read));
  }

  @Override
  public Future<Boolean> release(
      Relation.Source source, String server, long lsn, Relation.@Nullable Source moved) {
    return PostgresSource.beginRelease(source, server, lsn, moved);
  }

  @Override
  public boolean hasOneReader(Relation.Source source) {
    return SlotOptions.areIn(source);
  }

  @Override
  public SourceReader reader(SourceStream stream, Map<RelationId, WantedColumns> wanted) {
    return SlotOptions.areIn(stream.source())
        ? noted(new SlotReader(stream, surroundings.clock()))
        : Connectors.super.reader(stream, wanted);
  }

  @Override
  public SourceReader reader(Relation.Source source, BitSet columns) {
    return reader(source, new WantedColumns(columns));
  }

  @Override
  public SourceReader reader(Relation.Source source, WantedColumns wanted) {
    return noted(typeOf(source).reader(surroundings, wanted));
  }

  /**
   * Closes the readers, monitors and writers of a node that has stopped, whose threads would go on.
   */
  @Override
  public void close() {
    for (Object each : handedOut.toArray()) {
      if (each instanceof SourceReader reader) {
        reader.close();
      } else if (each instanceof SourceMonitor monitor) {
        monitor.close();
      } else if (each instanceof MirrorCheck check) {
        check.close();
      } else if (each instanceof SinkTarget.SliceWriter writer) {
        writer.close();
      }
    }
  }

  private <T extends AutoCloseable> T noted(T opened) {
    handedOut.add(opened);
    return opened;
  }

  private static SourceType typeOf(Relation.Source source) {
    Map<String, String> ofConnector = new HashMap<>(source.options());
    ofConnector.keySet().removeIf(ArchiveOptions::isOption);
    if (Watermark.of(source) != null) {
      Watermark.OPTIONS.forEach(ofConnector::remove);
    }
    SourceOptions options = new SourceOptions(ofConnector);
    String envelope = options.optionalText("envelope").orElse("none");
    if (!List.of("none", "upsert", "debezium").contains(envelope)) {
      throw SqlException.unsupported("a source with envelope = '" + envelope + "'");
    }
    if (envelope.equals("none") == Upserts.feed(source)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a source needs both a PRIMARY KEY and envelope = 'upsert' or 'debezium', or neither");
    }
    SourceType type =
        switch (options.text("connector")) {
          case "kafka" -> KafkaSource.of(source, options);
          case "marketplace" -> {
            if (Upserts.feed(source)) {
              throw SqlException.unsupported("an upsert source with connector = 'marketplace'");
            }
            yield MarketplaceSource.of(source, options);
          }
          case "files" -> new FilesConnector(FilesSource.of(source, options));
          default -> throw options.invalid("connector", "kafka, postgres, files or marketplace");
        };
    options.refuseUnknown();
    return type;
  }

  private record NodeSurroundings(
      Clock clock,
      Loop starterLoop,
      Loop blockingLoop,
      Executor pool,
      Function<Map<String, String>, ObjectStore> stores,
      MemoryPool memory,
      Map<Class<?>, Object> budgets)
      implements SourceType.Surroundings {
    @Override
    public ObjectStore objectStore(Map<String, String> options) {
      return stores.apply(options);
    }

    @Override
    public <T> T budget(Class<T> kind, Function<MemoryPool, T> maker) {
      return kind.cast(budgets.computeIfAbsent(kind, _ -> maker.apply(memory)));
    }
  }
}
