package io.tidemark.connectors.registry;

import io.tidemark.connectors.registry.SchemaLanguage.Subject;
import io.tidemark.connectors.registry.SchemaLanguage.Versions;
import io.tidemark.runtime.Clock;
import java.util.List;
import java.util.concurrent.CompletionException;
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
   */
  record Heard<S>(
      Subject<S> subject,
      int edition,
      long nanos,
      @Nullable String trouble,
      @Nullable Versions versions) {
    /** Returns the versions that came before a schema, the newest first. */
    List<List<String>> before(List<String> texts) {
      List<List<String>> all = versions == null ? List.of() : versions.texts();
      int own = all.stream().map(List::getLast).toList().indexOf(texts.getLast());
      return all.subList(0, Math.max(0, own)).reversed();
    }

    /** Returns whether the registry has said that a schema is none of the subject's. */
    boolean lacks(List<String> texts) {
      return versions != null
          && versions.texts().stream().noneMatch(each -> each.getLast().equals(texts.getLast()));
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
        edition = before + 1;
      }
    } catch (CompletionException | IllegalStateException | JacksonException e) {
      trouble = registry.trouble(e);
    }
    last = new Heard<>(subject, edition, clock.nanos(), trouble, known);
    return last;
  }
}
