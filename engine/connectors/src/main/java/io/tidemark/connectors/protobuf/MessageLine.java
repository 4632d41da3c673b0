package io.tidemark.connectors.protobuf;

import io.tidemark.connectors.protobuf.FieldNumbers.Numbered;
import io.tidemark.connectors.registry.FieldHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive versions of a subject that have a message of one full name. A field's number is
 * followed through these and no further.
 *
 * @param first the position of the oldest among the subject's versions
 */
record MessageLine(int first, List<FieldNumbers> versions) {
  String message() {
    return versions.getFirst().message();
  }

  /** Returns the position after the newest. */
  int end() {
    return first + versions.size();
  }

  /** Returns whether it began after another and outlived it, as a renamed message does. */
  boolean mayFollow(MessageLine other) {
    return first > other.first && end() > other.end();
  }

  Stream<Numbered> fields() {
    return versions.stream().flatMap(version -> version.fields().stream()).distinct();
  }

  /** Returns the names that share a version with any of some, and so are other fields'. */
  Set<String> namesBeside(List<String> names) {
    return versions.stream()
        .map(version -> version.byName().keySet())
        .filter(all -> names.stream().anyMatch(all::contains))
        .flatMap(Set::stream)
        .collect(Collectors.toSet());
  }

  /** Returns a field's names in this line. A version that it lacks counts as the newest. */
  FieldHistory historyOf(Numbered field, FieldNumbers own) {
    int at = versions.contains(own) ? versions.indexOf(own) : versions.size();
    List<String> doubtful = new ArrayList<>();
    List<String> earlier = namesOf(field, own, versions.subList(0, at).reversed(), false, doubtful);
    List<String> later = namesOf(field, own, versions.subList(at, versions.size()), true, doubtful);
    return new FieldHistory(
        field.name(), earlier, List.of(), true, later, doubtful, Set.of(), Set.of());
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
      @Nullable List<String> doubtful) {
    List<String> names = new ArrayList<>();
    Numbered field = start;
    FieldNumbers version = own;
    boolean isRemoved = false;
    for (int i = 0; i < others.size(); i++) {
      FieldNumbers next = others.get(i);
      Numbered rival = isRemoved ? null : version.rivalOf(field, next, areLater);
      Numbered same = version.counterpartOf(field, next);
      if (doubtful != null && rival != null) {
        doubtful.add(rival.name());
        doubtful.addAll(namesOf(rival, next, others.subList(i + 1, others.size()), areLater, null));
      }
      isRemoved = same == null || (isRemoved && !same.equals(field));
      if (same != null && !isRemoved) {
        if (!same.name().equals(field.name())) {
          names.add(same.name());
        }
        field = same;
        version = next;
      }
    }
    return List.copyOf(names);
  }
}
