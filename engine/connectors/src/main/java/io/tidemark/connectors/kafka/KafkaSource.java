package io.tidemark.connectors.kafka;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.MirrorCheck;
import io.tidemark.connectors.SchemaSurvey;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.archive.ArchivedSchemas;
import io.tidemark.connectors.archive.ArchivedTopic;
import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.client.BrokerLogin;
import io.tidemark.connectors.kafka.client.LinkThreads;
import io.tidemark.connectors.kafka.client.TopicAddress;
import io.tidemark.connectors.kafka.client.TopicLink;
import io.tidemark.connectors.kafka.gaps.GapRule;
import io.tidemark.connectors.records.Decoders;
import io.tidemark.connectors.records.ErrorPolicy;
import io.tidemark.connectors.records.RawRecords;
import io.tidemark.connectors.records.SchemaCopier;
import io.tidemark.connectors.records.SourceFormat;
import io.tidemark.connectors.registry.RenamedFields;
import io.tidemark.connectors.registry.SchemaShelf;
import io.tidemark.connectors.registry.UnfilledNotes;
import io.tidemark.connectors.topic.TopicMonitor;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.catalog.KeyOrder;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.progress.StreamProgress;
import io.tidemark.plan.source.Mirrors;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.LongVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A source that reads a Kafka topic.
 *
 * @param seeds the brokers to ask first, with negative ids that no real broker has
 * @param startAt where its history begins, as the timestamp of a request for offsets
 */
public record KafkaSource(
    RelationId relation,
    List<Node> seeds,
    String topic,
    BrokerLogin login,
    SourceFormat format,
    long startAt,
    GapRule.Options gaps,
    Mirrors mirrors,
    @Nullable ArchiveOptions archive)
    implements SourceType {
  private static final int MAX_PORT = 65_535;

  public static KafkaSource of(Relation.Source source, SourceOptions options) {
    var _ = options.optionalText(Mirrors.OPTION);
    return new KafkaSource(
        source.id(),
        seeds(options),
        topic(options, "topic"),
        new BrokerLogin(options),
        new SourceFormat(source, options),
        startAt(options),
        // Skipping lets a source read transactions from Redpanda, which begins each with an offset
        // that it never serves. It is off because a lost record looks the same.
        // See journal/stops-at-gaps.md.
        new GapRule.Options(
            options
                .choice(SourceGaps.MISSING_OFFSETS, "stop", SourceGaps.SKIP)
                .equals(SourceGaps.SKIP)),
        Mirrors.of(source.options()),
        ArchiveOptions.of(source));
  }

  /** Reads the option {@code brokers}. */
  public static List<Node> seeds(SourceOptions options) {
    List<Node> seeds = new ArrayList<>();
    for (String address : options.text("brokers").split(",", -1)) {
      if (!address.strip().matches("\\S+:\\d{1,5}")) {
        throw invalidBrokers(options);
      }
      String host = Utils.getHost(address.strip());
      Integer port = Utils.getPort(address.strip());
      if (host == null || host.isEmpty() || port == null || port < 1 || port > MAX_PORT) {
        throw invalidBrokers(options);
      }
      seeds.add(new Node(-1 - seeds.size(), host, port));
    }
    return seeds;
  }

  /** Reads an option that names a topic. */
  public static String topic(SourceOptions options, String option) {
    String topic = options.text(option);
    if (!topic.matches("[a-zA-Z0-9._-]{1,249}")) {
      throw options.invalid(option, "up to 249 letters, digits, dots, dashes and underscores");
    }
    return topic;
  }

  @Override
  public TopicMonitor monitor(Surroundings surroundings) {
    return format.watching(
        KafkaMonitor.start(
            new TopicLink(address(), LinkThreads.Job.MONITOR, surroundings),
            startAt,
            surroundings.clock()),
        surroundings.clock());
  }

  @Override
  public TopicReader reader(Surroundings surroundings, WantedColumns wanted) {
    UnfilledNotes unfilled = format.unfilledNotes(wanted);
    Decoders decoders = format.decoders(wanted, unfilled, surroundings.clock());
    TopicReader reader =
        new KafkaReader(
            relation,
            new TopicLink(address(), LinkThreads.Job.FETCH, surroundings),
            decoders,
            format.errors,
            format.widths(wanted, unfilled),
            FetchBudget.of(surroundings),
            gaps,
            archiveFor(surroundings),
            surroundings);
    // A process's first decoder loads hundreds of classes. A lane would do that at low priority,
    // within the epoch of the first event. Any failure is left for the lanes to meet.
    var _ = CompletableFuture.supplyAsync(decoders, surroundings.starterLoop());
    return reader;
  }

  /**
   * Only a reader of the past looks for schemas there, since no commit may wait for the archive.
   */
  private ArchiveFeed.@Nullable Archive archiveFor(Surroundings surroundings) {
    if (archive == null) {
      return null;
    }
    SchemaShelf schemas = new ArchivedSchemas(archive, surroundings);
    return new ArchiveFeed.Archive(
        relation, archive, surroundings, () -> format.fallBackOn(schemas));
  }

  /**
   * Returns what fills its archive.
   *
   * @param noting hears of each reader that is opened, and returns it
   */
  public ArchivedTopic forArchive(Surroundings surroundings, UnaryOperator<TopicReader> noting) {
    return new ArchivedTopic() {
      @Override
      public TopicReader open(RawRecords receiver) {
        return noting.apply(rawReader(surroundings, receiver));
      }

      @Override
      public @Nullable SchemaCopier schemas() {
        return format.schemaCopier(new ArchivedSchemas(requireNonNull(archive), surroundings));
      }
    };
  }

  /** See {@link ArchivedTopic#open}. */
  TopicReader rawReader(Surroundings surroundings, RawRecords receiver) {
    return new KafkaReader(
        relation,
        new TopicLink(address(), LinkThreads.Job.FETCH, surroundings),
        receiver::asDecoder,
        new ErrorPolicy(false, Set.of()),
        SourceFormat.Widths.NONE,
        FetchBudget.of(surroundings),
        gaps,
        null,
        surroundings);
  }

  /** Begins to compare the topic with what the source has read of another. */
  public MirrorCheck checkAsMirror(
      Relation.Source source, StreamProgress read, Surroundings surroundings) {
    KafkaSource bare =
        new KafkaSource(relation, seeds, topic, login, format, startAt, gaps, Mirrors.NONE, null);
    return new TailComparison(
        read,
        source.options().containsKey("timestamp_column") || KeyOrder.isByRecordTime(source),
        mirrors,
        KafkaMonitor.start(
            new TopicLink(bare.address(), LinkThreads.Job.MONITOR, surroundings),
            ListOffsetsRequest.EARLIEST_TIMESTAMP,
            surroundings.clock()),
        receiver -> bare.rawReader(surroundings, receiver),
        surroundings.clock());
  }

  TopicAddress address() {
    return new TopicAddress(seeds, topic, login, mirrors);
  }

  public SchemaSurvey survey(Surroundings surroundings) {
    // It has to read events as a backfill does, or it would mark what that has read rightly.
    if (archive != null) {
      format.fallBackOn(new ArchivedSchemas(archive, surroundings));
    }
    return format.survey(topic, surroundings.clock());
  }

  /** See {@link RenamedFields#noteIn}. */
  public static Relation.Source withRenamedFields(Relation.Source source, int firstNew) {
    return Upserts.feed(source)
        ? of(source, new SourceOptions(source.options())).format.withRenamedFields(source, firstNew)
        : source;
  }

  private static long startAt(SourceOptions options) {
    String text = options.optionalText("start_at").orElse("earliest");
    if (text.equalsIgnoreCase("earliest")) {
      return ListOffsetsRequest.EARLIEST_TIMESTAMP;
    }
    if (text.equalsIgnoreCase("latest")) {
      return ListOffsetsRequest.LATEST_TIMESTAMP;
    }
    try {
      long micros = ((LongVector) TextFormat.parse(SqlType.TIMESTAMPTZ, text)).values[0];
      return Math.max(0, Math.ceilDiv(micros, 1000));
    } catch (SqlException _) {
      throw options.invalid(
          "start_at", "earliest, latest or a timestamp such as 2027-01-04 22:00:00+00");
    }
  }

  private static SqlException invalidBrokers(SourceOptions options) {
    return options.invalid("brokers", "host:port, or several of them with commas between");
  }
}
