package io.tidemark.connectors.protobuf;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Pairs the messages that end with one version of a subject with those that begin with the next.
 * Mere likeness rules no pair out, since a merged message or a sibling can be more like a message
 * than its real heir.
 */
final class Succession {
  private final List<FieldNumbers> dropped;
  private final List<FieldNumbers> added;
  private final Predicate<String> isOutermost;

  /** The messages of either side that have a namesake on the other. */
  private final Set<String> withNamesake = new HashSet<>();

  /** For each message, those on the other side that have its fields and its level. */
  private final Map<String, List<FieldNumbers>> twins = new HashMap<>();

  /** The dropped messages with a twin that no other can claim. */
  private final Set<String> withOwnTwin = new HashSet<>();

  /** Takes a test of whether a message is no part of another. */
  Succession(List<FieldNumbers> dropped, List<FieldNumbers> added, Predicate<String> isOutermost) {
    this.dropped = dropped;
    this.added = added;
    this.isOutermost = isOutermost;
    dropped.forEach(each -> compare(each, added));
    added.forEach(each -> compare(each, dropped));
    dropped.stream()
        .filter(old -> twinsOf(old).stream().anyMatch(twin -> twinsOf(twin).size() == 1))
        .forEach(old -> withOwnTwin.add(old.message()));
  }

  private void compare(FieldNumbers own, List<FieldNumbers> others) {
    if (others.stream().anyMatch(own::hasNameOf)) {
      withNamesake.add(own.message());
    }
    twins.put(
        own.message(),
        others.stream().filter(each -> own.hasFieldsOf(each) && areOnOneLevel(own, each)).toList());
  }

  /** Returns the messages that a dropped one may have become, or else that an added one was. */
  List<FieldNumbers> heirsOf(FieldNumbers own, boolean isForward) {
    List<FieldNumbers> ended = isForward ? dropped : added;
    List<FieldNumbers> begun = isForward ? added : dropped;
    if (withNamesake.contains(own.message())) {
      return begun.stream()
          .filter(own::hasNameOf)
          .filter(each -> own.isMostLike(each, begun) && each.isMostLike(own, ended))
          .toList();
    }
    return begun.stream()
        .filter(each -> !withNamesake.contains(each.message()))
        .filter(each -> isForward ? mayBecome(own, each) : mayBecome(each, own))
        .toList();
  }

  /**
   * Judges messages of different names. A twin that no other message can claim rules the others
   * out, except one that has no twin and only adds fields.
   */
  private boolean mayBecome(FieldNumbers old, FieldNumbers heir) {
    return old.hasFieldsOf(heir)
        || (areOnOneLevel(old, heir)
            && old.resembles(heir)
            && (!withOwnTwin.contains(old.message())
                || (heir.fields().containsAll(old.fields()) && twinsOf(heir).isEmpty())));
  }

  private List<FieldNumbers> twinsOf(FieldNumbers own) {
    return twins.getOrDefault(own.message(), List.of());
  }

  private boolean areOnOneLevel(FieldNumbers one, FieldNumbers other) {
    return isOutermost.test(one.message()) == isOutermost.test(other.message());
  }
}
