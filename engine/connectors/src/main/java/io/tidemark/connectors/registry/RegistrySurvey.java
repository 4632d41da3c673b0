package io.tidemark.connectors.registry;

import io.tidemark.connectors.SchemaSurvey;
import io.tidemark.connectors.registry.SchemaLanguage.Versions;
import io.tidemark.plan.source.UnfilledColumn;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks a registry for the subjects of one topic, one question at a time. */
public final class RegistrySurvey<S> implements SchemaSurvey {
  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final SchemaRegistry registry;
  private final String topic;
  private final SchemaLanguage<S> language;
  private final Clock clock;
  private final boolean isReviewed;
  private final FilledColumns<S> columns;
  private final Map<String, SubjectVersions> subjects = new HashMap<>();

  private @Nullable Future<Findings> answer;
  private long askAtNanos;

  /**
   * Makes a survey, which asks nothing yet.
   *
   * @param isReviewed whether the source has a {@link io.tidemark.plan.catalog.SchemaReview}
   */
  public RegistrySurvey(
      SchemaRegistry registry,
      String topic,
      SchemaLanguage<S> language,
      LateRenames renames,
      Clock clock,
      boolean isReviewed) {
    this.registry = registry;
    this.topic = topic;
    this.language = language;
    this.clock = clock;
    this.isReviewed = isReviewed;
    columns = new FilledColumns<>(registry, language, renames);
    askAtNanos = clock.nanos();
  }

  @Override
  public @Nullable Findings poll(Supplier<Set<UnfilledColumn>> unfilled) {
    Future<Findings> last = answer;
    if (last == null && clock.nanos() - askAtNanos >= 0) {
      Set<UnfilledColumn> asked = unfilled.get();
      answer = CompletableFuture.supplyAsync(() -> ask(asked), Thread::startVirtualThread);
    } else if (last != null && last.isDone()) {
      answer = null;
      askAtNanos = clock.nanos() + PAUSE_NANOS;
      // The source's monitor reports a registry that fails.
      return last.state() == Future.State.SUCCESS ? last.resultNow() : null;
    }
    return null;
  }

  private Findings ask(Set<UnfilledColumn> unfilled) {
    Round round = new Round();
    if (isReviewed) {
      return new Findings(columns.among(unfilled, round), Set.of());
    }
    // A wrong login or URL must not pass for a registry without such a subject.
    var _ = registry.probe().join();
    return new Findings(Set.of(), columns.allUnfilledIn(round.ofTopic()));
  }

  /** Asks for each subject once. */
  private final class Round implements FilledColumns.Subjects {
    private final Map<String, Versions> heard = new HashMap<>();
    private @Nullable Versions values;

    @Override
    public Versions named(String subject) {
      return heard.computeIfAbsent(
          subject,
          _ ->
              subjects
                  .computeIfAbsent(
                      subject, _ -> new SubjectVersions(registry, subject, language.name()))
                  .ask());
    }

    @Override
    public Versions ofTopic() {
      if (values == null) {
        values = inAnyContext(this::named);
      }
      return values;
    }
  }

  /** Takes the first context that has the subject. */
  private Versions inAnyContext(Function<String, Versions> bySubject) {
    return registry.contextPrefixes().stream()
        .map(prefix -> bySubject.apply(prefix + topic + "-value"))
        .filter(versions -> !versions.texts().isEmpty())
        .findFirst()
        .orElse(Versions.NONE);
  }
}
