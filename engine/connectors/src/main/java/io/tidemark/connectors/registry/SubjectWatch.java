package io.tidemark.connectors.registry;

import com.google.common.collect.Iterables;
import io.tidemark.connectors.registry.SchemaLanguage.Subject;
import io.tidemark.connectors.registry.SchemaLanguage.Versions;
import io.tidemark.runtime.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** What one reader last heard of a subject, for all of that subject's schemas. */
final class SubjectWatch<S> {
  /**
   * The outcome of a question.
   *
   * @param edition how often the subject had changed
   * @param trouble why there was no answer, so that the subject is as it was last heard, or null
   * @param versions those that the registry last gave, or null if it has never answered
   * @param parsed those of them that have been needed. One that is wrong is empty.
   */
  record Heard<S>(
      Subject<S> subject,
      int edition,
      long nanos,
      @Nullable String trouble,
      @Nullable Versions versions,
      Map<List<String>, Optional<S>> parsed) {
    /** Returns the versions before a schema, the newest first. That is all if it is not listed. */
    List<S> before(List<String> texts) {
      return parse(all().subList(0, placeOf(texts)).reversed());
    }

    List<S> after(List<String> texts) {
      return parse(all().stream().skip(placeOf(texts) + 1L).toList());
    }

    /** Returns whether the registry has said that a schema is none of the subject's. */
    boolean lacks(List<String> texts) {
      return versions != null && !lists(texts);
    }

    boolean lists(List<String> texts) {
      return placeOf(texts) < all().size();
    }

    private List<List<String>> all() {
      return versions == null ? List.of() : versions.texts();
    }

    /** A version lacks the texts that it refers to, if those are gone. It never has others. */
    private int placeOf(List<String> texts) {
      int place = all().indexOf(texts);
      if (place < 0) {
        place =
            Iterables.indexOf(
                all(), each -> each.getLast().equals(texts.getLast()) && texts.containsAll(each));
      }
      return place < 0 ? all().size() : place;
    }

    private List<S> parse(List<List<String>> some) {
      return some.stream()
          .flatMap(texts -> parsed.computeIfAbsent(texts, subject::parseIfRight).stream())
          .toList();
    }
  }

  private final SchemaRegistry registry;
  private final Clock clock;
  private final SchemaLanguage<S> language;
  private final boolean ofKey;
  private final SubjectVersions versions;
  private @Nullable Versions known;
  private Subject<S> subject;
  private @Nullable Heard<S> last;
  private Map<List<String>, Optional<S>> parsed = new ConcurrentHashMap<>();
  private volatile int edition;

  SubjectWatch(
      SchemaRegistry registry,
      Clock clock,
      SchemaLanguage<S> language,
      String name,
      boolean ofKey) {
    this.registry = registry;
    this.clock = clock;
    this.language = language;
    this.ofKey = ofKey;
    versions = new SubjectVersions(registry, name, language.name());
    subject = language.subject(Versions.NONE, ofKey);
  }

  /** Takes no lock. */
  int edition() {
    return edition;
  }

  /** Asks the registry, unless a question has ended since a moment. It blocks. */
  synchronized Heard<S> since(long nanos) {
    if (last != null && last.nanos - nanos > 0) {
      return last;
    }
    String trouble = null;
    int before = edition;
    try {
      Versions answer = versions.ask();
      if (!answer.equals(known)) {
        known = answer;
        subject = language.subject(answer, ofKey);
        parsed = new ConcurrentHashMap<>();
        edition = before + 1;
      }
    } catch (CompletionException | IllegalStateException | JacksonException e) {
      trouble = registry.trouble(e);
    }
    last = new Heard<>(subject, edition, clock.nanos(), trouble, known, parsed);
    return last;
  }
}
