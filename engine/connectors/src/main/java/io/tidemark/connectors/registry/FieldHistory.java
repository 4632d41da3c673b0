package io.tidemark.connectors.registry;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The names that a field of one schema has in all versions of its subject.
 *
 * @param earlier those of earlier versions, from the newest to the oldest
 * @param aliases those that only a schema's word gives it
 * @param isComplete whether all earlier versions are known, so that no record has had an alias
 * @param later those of later versions
 * @param doubtful those of other versions' fields that may or may not be this one
 * @param strangers those of other messages' fields. Nothing links them to it, or rules that out.
 * @param companions those that have stood beside it in one version, and so are other fields'
 */
public record FieldHistory(
    String name,
    List<String> earlier,
    List<String> aliases,
    boolean isComplete,
    List<String> later,
    List<String> doubtful,
    Set<String> strangers,
    Set<String> companions) {
  /** Makes that of a field which was never renamed. */
  public FieldHistory(String name) {
    this(name, List.of(), List.of(), true, List.of(), List.of(), Set.of(), Set.of());
  }

  /** Returns it with more doubtful names, and with its strangers and companions. */
  public FieldHistory doubting(List<String> more, Set<String> unlinked, Set<String> beside) {
    return new FieldHistory(
        name,
        earlier,
        aliases,
        isComplete,
        later,
        Stream.concat(doubtful.stream(), more.stream()).distinct().toList(),
        unlinked,
        beside);
  }

  /** Returns the names, besides its own, whose columns it fills. */
  public Stream<String> otherNames() {
    return Stream.of(earlier, aliases, later)
        .flatMap(List::stream)
        .filter(other -> !other.equals(name))
        .distinct();
  }

  /** Returns it with no former names but some, and its own. */
  public FieldHistory within(Set<String> former) {
    Predicate<String> isKept = other -> other.equals(name) || former.contains(other);
    return new FieldHistory(
        name,
        earlier.stream().filter(isKept).toList(),
        aliases.stream().filter(isKept).toList(),
        isComplete,
        List.of(),
        doubtful,
        strangers,
        companions);
  }

  Stream<String> allNames() {
    return Stream.concat(Stream.of(name), otherNames());
  }

  /**
   * Returns the names that records of earlier schemas may have had, before it got one of its own.
   */
  Stream<String> namesBefore(String own) {
    return Stream.of(
            earlier.subList(earlier.lastIndexOf(own) + 1, earlier.size()),
            isComplete ? List.<String>of() : aliases)
        .flatMap(List::stream);
  }
}
