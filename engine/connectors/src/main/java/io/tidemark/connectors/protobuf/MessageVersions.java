package io.tidemark.connectors.protobuf;

import static java.util.Objects.requireNonNull;

import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.TypeElement;
import io.tidemark.connectors.protobuf.FieldNumbers.Numbered;
import io.tidemark.connectors.protobuf.Newcomers.Rename;
import io.tidemark.connectors.registry.FieldHistory;
import io.tidemark.connectors.registry.OldReadings.OldField;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows each message's fields through the versions of a subject, from each to the next. */
final class MessageVersions {
  /** The messages of each version by their full names, from the oldest version. */
  private final List<Map<String, FieldNumbers>> files = new ArrayList<>();

  /** The versions that have each full name, from the oldest. */
  private final Map<String, List<FieldNumbers>> byName = new LinkedHashMap<>();

  /** By a message's full name, from the oldest, with its versions under other names. */
  private final Map<String, List<FieldNumbers>> byMessage = new LinkedHashMap<>();

  /** The types that are fields of other messages, without their scopes. */
  private final Set<String> parts = new HashSet<>();

  /** What each message may have become, and what it may have been. Others have no entry. */
  private final Map<String, List<FieldNumbers>> heirs = new HashMap<>();

  private final Map<String, List<FieldNumbers>> forebears = new HashMap<>();

  private final Newcomers laterMessages;
  private final Newcomers earlierMessages;

  /** Filled on demand, from any thread. */
  private final Map<FieldNumbers, Map<Integer, FieldHistory>> histories = new ConcurrentHashMap<>();

  private final boolean ofKey;

  MessageVersions(List<String> texts) {
    this(texts, false);
  }

  MessageVersions(List<String> texts, boolean ofKey) {
    this.ofKey = ofKey;
    for (String text : texts) {
      try {
        ProtoFileElement file = ProtoSchema.parse(text);
        files.add(new LinkedHashMap<>());
        collect(ProtoSchema.scopeOf(file), file.getTypes());
      } catch (RuntimeException | StackOverflowError _) {
        // The records of such a version are rejected, and those of the others go on.
      }
    }
    files.forEach(file ->
        file.forEach(
            (name, numbers) -> byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(numbers)));
    for (int next = 1; next < files.size(); next++) {
      pair(endingIn(next - 1, 1), endingIn(next, -1));
    }
    byName.keySet().forEach(name -> byMessage.put(name, versionsOf(name)));
    laterMessages = new Newcomers(files, new Direction(1));
    earlierMessages = new Newcomers(files.reversed(), new Direction(-1));
  }

  private void pair(List<FieldNumbers> dropped, List<FieldNumbers> added) {
    Succession succession = new Succession(dropped, added, this::isOutermost);
    dropped.forEach(each -> heirs.put(each.message(), succession.heirsOf(each, true)));
    added.forEach(each -> forebears.put(each.message(), succession.heirsOf(each, false)));
  }

  private List<FieldNumbers> versionsOf(String message) {
    return Stream.concat(
            chainOf(message, -1).reversed().stream(), chainOf(message, 1).stream().skip(1))
        .flatMap(this::versionsNamed)
        .toList();
  }

  private Stream<FieldNumbers> versionsNamed(String message) {
    return byName.getOrDefault(message, List.of()).stream();
  }

  /** Returns a message's name and its later or earlier ones, as far as each has just one heir. */
  private List<String> chainOf(String message, int step) {
    List<String> names = new ArrayList<>(List.of(message));
    while (heirsOf(names.getLast(), step).size() == 1) {
      names.add(heirsOf(names.getLast(), step).getFirst().message());
    }
    return names;
  }

  /** Returns what a message may have become or been, of those first used where it ends. */
  private List<FieldNumbers> heirsOf(String message, int step) {
    return (step > 0 ? heirs : forebears).getOrDefault(message, List.of());
  }

  private List<FieldNumbers> endingIn(int version, int step) {
    return files.get(version).values().stream()
        .filter(each -> endOf(each.message(), step) == version)
        .toList();
  }

  /**
   * Returns, for each of several messages that one may have become or been, the versions that
   * follow in that direction.
   */
  private List<List<FieldNumbers>> forksOf(String message, int step) {
    List<List<FieldNumbers>> forks = new ArrayList<>();
    Set<String> met = new HashSet<>();
    Deque<String> open = new ArrayDeque<>(List.of(chainOf(message, step).getLast()));
    while (!open.isEmpty()) {
      for (FieldNumbers heir : heirsOf(open.remove(), step)) {
        if (met.add(heir.message())) {
          List<String> names = chainOf(heir.message(), step);
          forks.add(versionsAlong(names, step));
          open.add(names.getLast());
        }
      }
    }
    return forks;
  }

  private List<FieldNumbers> versionsAlong(List<String> chain, int step) {
    List<FieldNumbers> versions =
        (step > 0 ? chain : chain.reversed()).stream().flatMap(this::versionsNamed).toList();
    return step > 0 ? versions : versions.reversed();
  }

  /** Shows the pairing in one direction of time. */
  private final class Direction implements Newcomers.Pairing {
    private final int step;

    Direction(int step) {
      this.step = step;
    }

    @Override
    public @Nullable FieldNumbers plainHeirOf(String message) {
      return plainHeir(message, step);
    }

    @Override
    public @Nullable FieldNumbers plainForebearOf(String message) {
      return plainHeir(message, -step);
    }

    @Override
    public Stream<Rename> renamesIn(String message) {
      List<FieldNumbers> versions = versionsAlong(chainOf(message, step), step);
      List<Rename> renames = new ArrayList<>();
      for (int next = 1; next < versions.size(); next++) {
        FieldNumbers own = versions.get(next - 1);
        List<FieldNumbers> rest = versions.subList(next, versions.size());
        for (Numbered field : own.fields()) {
          if (!field.equals(rest.getFirst().byNumber().get(field.number()))) {
            Set<String> names = new LinkedHashSet<>();
            names.addAll(namesOf(field, own, rest, step > 0, names));
            names.forEach(name -> renames.add(new Rename(field, name)));
          }
        }
      }
      return renames.stream();
    }
  }

  private @Nullable FieldNumbers plainHeir(String message, int step) {
    List<FieldNumbers> all = heirsOf(message, step);
    if (all.size() != 1) {
      return null;
    }
    List<FieldNumbers> versions = requireNonNull(byName.get(message));
    FieldNumbers own = step > 0 ? versions.getLast() : versions.getFirst();
    FieldNumbers heir = all.getFirst();
    return own.hasNameOf(heir) || own.hasFieldsOf(heir) ? heir : null;
  }

  /** Returns the last version that has a message, or for a step back the first. */
  private int endOf(String message, int step) {
    int at = step > 0 ? files.size() - 1 : 0;
    while (!files.get(at).containsKey(message)) {
      at -= step;
    }
    return at;
  }

  private void collect(String scope, List<TypeElement> types) {
    for (TypeElement type : types) {
      if (type instanceof MessageElement message) {
        FieldNumbers numbers = FieldNumbers.of(scope + type.getName(), message, ofKey);
        files.getLast().put(numbers.message(), numbers);
        numbers.fields().stream()
            .map(field -> field.type().replaceAll("^map<.*, *|>$", ""))
            .filter(name -> !name.equals(type.getName()))
            .forEach(parts::add);
        collect(scope + type.getName() + ".", type.getNestedTypes());
      }
    }
  }

  /** Returns the messages that are no part of another, and so are likely to be records. */
  Stream<String> outermost() {
    return byMessage.keySet().stream().filter(this::isOutermost);
  }

  private boolean isOutermost(String message) {
    return !parts.contains(FieldNumbers.simple(message));
  }

  Stream<String> namesIn(String message) {
    return byMessage.getOrDefault(message, List.of()).stream()
        .flatMap(numbers -> numbers.byName().keySet().stream());
  }

  Stream<FieldHistory> allFields(boolean ofParts) {
    return byMessage.entrySet().stream()
        .filter(message -> ofParts || isOutermost(message.getKey()))
        .flatMap(message ->
            message.getValue().stream()
                .distinct()
                .flatMap(numbers -> fieldsOf(numbers).values().stream()));
  }

  /** Release 0.4.0 gave a field all names of its number, in the messages of the same full name. */
  Stream<List<OldField>> oldRows() {
    return outermost()
        .flatMap(message -> {
          List<FieldNumbers> namesakes = versionsNamed(message).distinct().toList();
          return namesakes.stream().map(own -> oldRowOf(own, namesakes));
        });
  }

  private List<OldField> oldRowOf(FieldNumbers own, List<FieldNumbers> namesakes) {
    Map<Integer, FieldHistory> fields = fieldsOf(own);
    return own.fields().stream()
        .map(field ->
            new OldField(
                requireNonNull(fields.get(field.number())),
                namesakes.stream()
                    .flatMap(other -> Stream.ofNullable(other.byNumber().get(field.number())))
                    .map(Numbered::name)
                    .distinct()
                    .toList(),
                field.type().equals("float")))
        .toList();
  }

  /** Returns a message's fields by number. One that no version has counts as the newest. */
  Map<Integer, FieldHistory> fieldsOf(String name, MessageElement message) {
    return fieldsOf(FieldNumbers.of(name, message, ofKey));
  }

  private Map<Integer, FieldHistory> fieldsOf(FieldNumbers own) {
    return histories.computeIfAbsent(own, this::follow);
  }

  private Map<Integer, FieldHistory> follow(FieldNumbers own) {
    List<FieldNumbers> versions = byMessage.getOrDefault(own.message(), List.of());
    int at = versions.contains(own) ? versions.indexOf(own) : versions.size();
    Map<Integer, FieldHistory> fields = new LinkedHashMap<>();
    Course past = courseOf(own, versions.subList(0, at).reversed(), -1);
    Course future = courseOf(own, versions.subList(at, versions.size()), 1);
    for (Numbered field : own.fields()) {
      Set<String> doubtful = new LinkedHashSet<>();
      List<String> earlier = namesAlong(field, own, past, doubtful);
      List<String> later = namesAlong(field, own, future, doubtful);
      fields.put(
          field.number(),
          new FieldHistory(field.name(), earlier, List.of(), true, later, List.copyOf(doubtful)));
    }
    return fields;
  }

  /**
   * The versions that follow one of a message, in one direction.
   *
   * @param forks each with the sure versions before it
   * @param chain the message's names in the sure versions
   */
  private record Course(
      List<FieldNumbers> sure,
      List<List<FieldNumbers>> forks,
      List<String> chain,
      boolean areLater) {}

  private Course courseOf(FieldNumbers own, List<FieldNumbers> sure, int step) {
    return new Course(
        sure,
        forksOf(own.message(), step).stream()
            .map(fork -> Stream.concat(sure.stream(), fork.stream()).toList())
            .toList(),
        chainOf(own.message(), step),
        step > 0);
  }

  /**
   * Returns a field's names in the sure versions. Those that it has only in a fork are doubtful, as
   * are those that {@link Newcomers} give it.
   */
  private List<String> namesAlong(
      Numbered field, FieldNumbers own, Course course, Set<String> doubtful) {
    List<String> names = namesOf(field, own, course.sure, course.areLater, doubtful);
    for (List<FieldNumbers> fork : course.forks) {
      for (String name : namesOf(field, own, fork, course.areLater, doubtful)) {
        if (!names.contains(name)) {
          doubtful.add(name);
        }
      }
    }
    List<String> sure = Stream.concat(Stream.of(field.name()), names.stream()).toList();
    doubtful.addAll(
        (course.areLater ? laterMessages : earlierMessages).namesFor(field, sure, course.chain));
    return names;
  }

  /**
   * A field that a version has removed comes back only with both its number and its name.
   *
   * @param doubtful takes the names that may be another field's. It is null if all of them may.
   */
  private static List<String> namesOf(
      Numbered start,
      FieldNumbers own,
      List<FieldNumbers> others,
      boolean areLater,
      @Nullable Set<String> doubtful) {
    List<String> names = new ArrayList<>();
    Numbered field = start;
    FieldNumbers version = own;
    boolean isRemoved = false;
    Collection<String> into = names;
    for (int i = 0; i < others.size(); i++) {
      FieldNumbers next = others.get(i);
      Numbered rival = isRemoved ? null : version.rivalOf(field, next, areLater);
      Numbered same = version.counterpartOf(field, next);
      if (doubtful != null && rival != null) {
        doubtful.add(rival.name());
        doubtful.addAll(namesOf(rival, next, others.subList(i + 1, others.size()), areLater, null));
      }
      if (doubtful != null && version.mayBeAnotherTypeThan(next)) {
        into = doubtful;
      }
      isRemoved = same == null || (isRemoved && !same.equals(field));
      if (same != null && !isRemoved) {
        if (!same.name().equals(field.name())) {
          into.add(same.name());
        }
        field = same;
        version = next;
      }
    }
    return List.copyOf(names);
  }
}
