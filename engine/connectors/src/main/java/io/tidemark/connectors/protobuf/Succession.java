package io.tidemark.connectors.protobuf;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Pairs the messages that end with one version of a subject with those that begin with the next. It
 * works in either direction of time. Mere likeness rules no pair out, since a merged message or a
 * sibling can be more like a message than its real heir.
 *
 * @param isOutermost whether a message is no part of another
 */
record Succession(
    List<FieldNumbers> ended,
    List<FieldNumbers> begun,
    boolean isForward,
    Predicate<String> isOutermost) {
  /** Returns the messages that one of the ended ones may have become or been. */
  List<FieldNumbers> heirsOf(FieldNumbers own) {
    if (begun.stream().anyMatch(own::hasNameOf)) {
      return begun.stream()
          .filter(each -> own.isMostLike(each, begun) && each.isMostLike(own, ended))
          .toList();
    }
    return begun.stream()
        .filter(each ->
            isForward ? mayBecome(own, each, ended, begun) : mayBecome(each, own, begun, ended))
        .toList();
  }

  /**
   * Returns those that are no heirs of a message, but may have taken some of its fields over. There
   * are none if its only heir has its name or its fields.
   */
  Stream<FieldNumbers> strangersTo(FieldNumbers own) {
    List<FieldNumbers> heirs = heirsOf(own);
    if (heirs.size() == 1
        && (own.hasNameOf(heirs.getFirst()) || own.hasFieldsOf(heirs.getFirst()))) {
      return Stream.empty();
    }
    return begun.stream()
        .filter(each -> !heirs.contains(each))
        .filter(each -> own.hasNameOf(each) || ended.stream().noneMatch(each::hasNameOf));
  }

  /**
   * Judges messages of different names. A twin that no other message can claim rules the others
   * out, except one that has no twin and only adds fields.
   */
  private boolean mayBecome(
      FieldNumbers old, FieldNumbers heir, List<FieldNumbers> dropped, List<FieldNumbers> added) {
    if (added.stream().anyMatch(old::hasNameOf) || dropped.stream().anyMatch(heir::hasNameOf)) {
      return false;
    }
    return old.hasFieldsOf(heir)
        || (areOnOneLevel(old, heir)
            && old.resembles(heir)
            && (twinsOf(old, added).noneMatch(twin -> twinsOf(twin, dropped).count() == 1)
                || (heir.fields().containsAll(old.fields())
                    && twinsOf(heir, dropped).findAny().isEmpty())));
  }

  private Stream<FieldNumbers> twinsOf(FieldNumbers own, List<FieldNumbers> others) {
    return others.stream().filter(each -> own.hasFieldsOf(each) && areOnOneLevel(own, each));
  }

  private boolean areOnOneLevel(FieldNumbers one, FieldNumbers other) {
    return isOutermost.test(one.message()) == isOutermost.test(other.message());
  }
}
