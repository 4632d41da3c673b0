package io.tidemark.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a shelf remembers of a registry: the schemas that records name, and the versions of their
 * subjects, which tell how fields were renamed. Calls block, and are safe from any thread.
 */
record KeptSchemas(SchemaShelf shelf) {
  private static final String VERSION = "version-";

  /** Keeps a subject's versions, by their numbers. */
  void keepVersions(String subject, String format, Map<Integer, List<String>> versions) {
    Set<String> kept = Set.copyOf(shelf.names());
    versions.forEach((number, texts) -> {
      String name =
          String.format(
              Locale.ROOT,
              "%s%09d-%s",
              VERSION,
              number,
              Hashing.farmHashFingerprint64().hashString(subject + texts, UTF_8));
      if (!kept.contains(name)) {
        shelf.keep(name, new SchemaShelf.Copy(format, texts, subject));
      }
    });
  }

  SchemaSearch.@Nullable Texts find(Framed.SchemaId id) {
    SchemaShelf.Copy copy = unlessRefused(() -> shelf.find(id.toName()), null);
    return copy == null
        ? null
        : new SchemaSearch.Texts(copy.format(), copy.texts(), copy.subject());
  }

  /** Adds the versions that a subject has lost to those that the registry gives. */
  List<List<String>> withLostVersions(String subject, String format, List<List<String>> given) {
    List<String> names = unlessRefused(shelf::names, List.of());
    List<List<String>> all = new ArrayList<>(given);
    merge(all, textsOf(names.stream().filter(name -> name.startsWith(VERSION)), subject, format));
    // Release 0.6.0 kept only these. They name the topic's subject also if producers use others.
    if (!all.isEmpty()) {
      merge(
          all, textsOf(names.stream().filter(name -> !name.startsWith(VERSION)), subject, format));
    }
    return all;
  }

  /** Registries differ in how they lay a text out, and in the order of its JSON's keys. */
  static boolean areAlike(List<String> some, List<String> others) {
    return Lists.transform(some, KeptSchemas::meaningOf)
        .equals(Lists.transform(others, KeptSchemas::meaningOf));
  }

  private static Object meaningOf(String text) {
    try {
      return JsonMapper.shared().readTree(text);
    } catch (JacksonException _) {
      // It is Protobuf's.
      return CharMatcher.whitespace().removeFrom(text);
    }
  }

  /** Returns them in the order of the numbers in their names. */
  private List<List<String>> textsOf(Stream<String> names, String subject, String format) {
    return names
        .sorted(Comparator.comparingInt(String::length).thenComparing(name -> name))
        .flatMap(name -> Stream.ofNullable(shelf.find(name)))
        .filter(copy -> copy.subject().equals(subject) && copy.format().equalsIgnoreCase(format))
        .map(SchemaShelf.Copy::texts)
        .toList();
  }

  /** Puts each version that the first list lacks behind its predecessor in the second. */
  private static void merge(List<List<String>> all, List<List<String>> kept) {
    int next = 0;
    for (List<String> texts : kept) {
      int at = Iterables.indexOf(all, each -> areAlike(each, texts));
      if (at < 0) {
        all.add(next, texts);
      }
      next = Math.max(next, at < 0 ? next + 1 : at + 1);
    }
  }

  /** A store that refuses, as for want of a secret, gives no records either. */
  private static <T extends @Nullable Object> T unlessRefused(Supplier<T> call, T otherwise) {
    try {
      return call.get();
    } catch (ObjectStoreFailure e) {
      if (e.isPassing() || e.isLoss()) {
        throw e;
      }
      return otherwise;
    }
  }
}
