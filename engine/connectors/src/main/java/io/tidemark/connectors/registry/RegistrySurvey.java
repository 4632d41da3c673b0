package io.tidemark.connectors.registry;

import io.tidemark.connectors.SchemaSurvey;
import io.tidemark.connectors.registry.SchemaLanguage.Versions;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Asks a registry for the subjects of one topic, one question at a time. */
public final class RegistrySurvey implements SchemaSurvey {
  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final SchemaRegistry registry;
  private final String topic;
  private final String format;
  private final boolean needsKeys;
  private final Clock clock;
  private final BiFunction<Versions, Versions, Findings> judge;
  private final Map<String, SubjectVersions> subjects = new HashMap<>();
  private List<Versions> judged = List.of();
  private @Nullable Findings findings;
  private @Nullable Future<Findings> answer;
  private long askAtNanos;

  /** The judge takes the versions of the values, and those of the keys if it needs them. */
  public RegistrySurvey(
      SchemaRegistry registry,
      String topic,
      String format,
      boolean needsKeys,
      Clock clock,
      BiFunction<Versions, Versions, Findings> judge) {
    this.registry = registry;
    this.topic = topic;
    this.format = format;
    this.needsKeys = needsKeys;
    this.clock = clock;
    this.judge = judge;
    askAtNanos = clock.nanos();
  }

  @Override
  public @Nullable Findings poll() {
    Future<Findings> last = answer;
    if (last == null && clock.nanos() - askAtNanos >= 0) {
      answer = CompletableFuture.supplyAsync(this::ask, Thread::startVirtualThread);
    } else if (last != null && last.isDone()) {
      answer = null;
      askAtNanos = clock.nanos() + PAUSE_NANOS;
      // The source's monitor reports a registry that fails.
      return last.state() == Future.State.SUCCESS ? last.resultNow() : null;
    }
    return null;
  }

  private Findings ask() {
    // A wrong login or URL must not pass for a registry without such a subject.
    var _ = registry.probe().join();
    List<Versions> now =
        List.of(versionsOf("-value"), needsKeys ? versionsOf("-key") : Versions.NONE);
    if (findings == null || !now.equals(judged)) {
      findings = judge.apply(now.getFirst(), now.getLast());
      judged = now;
    }
    return findings;
  }

  /** Takes the first context that has the subject. */
  private Versions versionsOf(String suffix) {
    return registry.contextPrefixes().stream()
        .map(prefix ->
            subjects
                .computeIfAbsent(
                    prefix + topic + suffix, name -> new SubjectVersions(registry, name, format))
                .ask())
        .filter(versions -> !versions.texts().isEmpty())
        .findFirst()
        .orElse(Versions.NONE);
  }
}
