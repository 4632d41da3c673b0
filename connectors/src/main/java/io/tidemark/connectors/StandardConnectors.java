package io.tidemark.connectors;

import io.tidemark.connectors.kafka.KafkaSource;
import io.tidemark.connectors.marketplace.MarketplaceSource;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Upserts;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The connectors that come with the engine. Safe from any thread. */
public final class StandardConnectors implements Connectors {
  private final SourceType.Surroundings surroundings;

  public StandardConnectors(Platform platform) {
    this(new LazyLoops(platform));
  }

  StandardConnectors(SourceType.Surroundings surroundings) {
    this.surroundings = surroundings;
  }

  /** Throws a {@link SqlException} if the source's definition is wrong. It contacts nobody. */
  public static void validate(Relation.Source source) {
    var _ = typeOf(source);
  }

  @Override
  public SourceMonitor monitor(Relation.Source source) {
    return typeOf(source).monitor(surroundings);
  }

  @Override
  public SourceReader reader(Relation.Source source, BitSet columns) {
    return typeOf(source).reader(surroundings, columns);
  }

  private static SourceType typeOf(Relation.Source source) {
    SourceOptions options = new SourceOptions(source.options());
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
          case "kafka" -> KafkaSource.of(source.columns(), source.primaryKey(), options);
          case "marketplace" -> {
            if (Upserts.feed(source)) {
              throw SqlException.unsupported("an upsert source with connector = 'marketplace'");
            }
            yield MarketplaceSource.of(source.columns(), options);
          }
          default -> throw options.invalid("connector", "kafka or marketplace");
        };
    options.refuseUnknown();
    return type;
  }

  /** Starts each loop on first use, so that a node with no need of them has no idle threads. */
  private static final class LazyLoops implements SourceType.Surroundings {
    private final Platform platform;
    private final Map<String, Loop> loops = new ConcurrentHashMap<>();

    LazyLoops(Platform platform) {
      this.platform = platform;
    }

    @Override
    public Clock clock() {
      return platform.clock();
    }

    @Override
    public Loop monitorLoop() {
      return loops.computeIfAbsent("source-monitor", platform::newLoop);
    }

    @Override
    public Loop blockingLoop() {
      return loops.computeIfAbsent("source-lookup", platform::newLoop);
    }
  }
}
