package io.tidemark.connectors.registry;

import io.tidemark.connectors.registry.RegistryQueue.Kind;
import io.tidemark.connectors.registry.SchemaLanguage.Versions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Asks a registry for the versions of one subject, again and again. Calls block. */
final class SubjectVersions {
  private static final int MAX_VERSIONS = 1000;

  private final SchemaRegistry registry;
  private final String subject;
  private final String format;
  private final Map<Integer, List<String>> byNumber = new HashMap<>();
  private JsonNode latest = MissingNode.getInstance();
  private Versions known = Versions.NONE;
  private Versions completed = Versions.NONE;
  private @Nullable Versions completedFrom;
  private Kind kind = Kind.LOOK_UP;

  SubjectVersions(SchemaRegistry registry, String subject, String format) {
    this.registry = registry;
    this.subject = subject;
    this.format = format;
  }

  /** Returns those that are {@link #given}, with the lost ones that the registry's shelf has. */
  Versions ask() {
    Versions given = given();
    KeptSchemas kept = registry.kept();
    if (kept != null && !given.equals(completedFrom)) {
      List<List<String>> all = kept.withLostVersions(subject, format, given.texts());
      completed = new Versions(all, given.areAll() && all.equals(given.texts()));
      completedFrom = given;
    }
    return kept == null ? given : completed;
  }

  /** Returns the numbered ones among those that were last {@link #given}. */
  Map<Integer, List<String>> byNumber() {
    return byNumber;
  }

  /** Fails unless the registry gives the versions, or says that it has none. */
  Versions given() {
    String prefix = SchemaSearch.versionsOf(subject);
    JsonNode newest = registry.bodyIfItExists(kind, prefix + "latest");
    kind = Kind.POLL;
    if (!newest.isMissingNode() && newest.equals(latest)) {
      return known;
    }
    if (newest.path("version").asInt(0) <= latest.path("version").asInt(0)) {
      // The subject may have been deleted for good, and begun again.
      byNumber.clear();
    }
    JsonNode numbers = registry.bodyIfItExists(prefix.replaceFirst("/$", "?deleted=true"));
    List<List<String>> texts = new ArrayList<>();
    for (int i = Math.max(0, numbers.size() - MAX_VERSIONS); i < numbers.size(); i++) {
      texts.add(
          byNumber.computeIfAbsent(
              numbers.path(i).asInt(0),
              number -> textsOf(registry.bodyIfItExists(prefix + number + "?deleted=true"))));
    }
    byNumber.values().removeIf(List::isEmpty);
    texts.removeIf(List::isEmpty);
    boolean areAll = !texts.isEmpty() && numbers.path(numbers.size() - 1).asInt(0) == texts.size();
    List<String> last = textsOf(newest);
    if (!last.isEmpty() && !texts.contains(last)) {
      texts.add(last);
    }
    latest = newest;
    known = new Versions(texts, areAll);
    return known;
  }

  private List<String> textsOf(JsonNode version) {
    return version.path("schema").isString()
            && SchemaSearch.formatOf(version).equalsIgnoreCase(format)
        ? SchemaReferences.ofVersion(registry, version, SchemaSearch.contextOf(subject))
        : List.of();
  }
}
