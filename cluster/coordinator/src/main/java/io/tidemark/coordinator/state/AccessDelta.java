package io.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.plan.rights.Access;
import io.tidemark.plan.rights.Acl;
import io.tidemark.plan.rights.DefaultRights;
import io.tidemark.plan.rights.Schema;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The schemas, privileges and comments of a catalog, as their difference from an earlier one's. It
 * grows with what has changed, and not with what there is.
 *
 * @param comments an empty one is removed
 * @param database null if the later catalog has no list for it
 */
public record AccessDelta(
    SortedMap<String, ChangedSchema> schemas,
    List<String> droppedSchemas,
    SortedMap<RelationId, AclDelta> relations,
    List<RelationId> unlisted,
    List<DefaultRights> newDefaults,
    List<CatalogDelta.Run> defaults,
    @Nullable AclDelta database,
    SortedMap<RelationId, SortedMap<String, String>> comments) {
  /** Roles are first removed, and then set in their places or else added at the end. */
  record AclDelta(List<String> removed, Acl set) {
    static @Nullable AclDelta between(@Nullable Acl earlier, @Nullable Acl later) {
      if (later == null) {
        return null;
      }
      Map<String, String> before = requireNonNullElse(earlier, Acl.NONE).letters();
      Map<String, String> set = new LinkedHashMap<>(later.letters());
      set.entrySet().removeIf(each -> each.getValue().equals(before.get(each.getKey())));
      AclDelta delta = new AclDelta(missing(before, later.letters()), new Acl(set));
      return rolesOf(delta.after(earlier)).equals(rolesOf(later))
          ? delta
          : new AclDelta(List.copyOf(before.keySet()), later);
    }

    private static List<String> rolesOf(Acl acl) {
      return List.copyOf(acl.letters().keySet());
    }

    Acl after(@Nullable Acl earlier) {
      Acl before = requireNonNullElse(earlier, Acl.NONE);
      if (removed.isEmpty() && set.letters().isEmpty()) {
        return before;
      }
      Map<String, String> all = new LinkedHashMap<>(before.letters());
      removed.forEach(all::remove);
      all.putAll(set.letters());
      return new Acl(all);
    }
  }

  /** A schema without its list, and the difference of that unless it has none. */
  record ChangedSchema(Schema rest, @Nullable AclDelta granted) {
    static ChangedSchema between(@Nullable Schema earlier, Schema later) {
      return new ChangedSchema(
          later.withGranted(null),
          AclDelta.between(earlier == null ? null : earlier.granted(), later.granted()));
    }

    Schema after(@Nullable Schema earlier) {
      return granted == null
          ? rest
          : rest.withGranted(granted.after(earlier == null ? null : earlier.granted()));
    }
  }

  static AccessDelta between(Access earlier, Access later) {
    List<DefaultRights> newDefaults = new ArrayList<>();
    List<CatalogDelta.Run> defaults =
        CatalogDelta.split(earlier.defaults(), later.defaults(), DefaultRights::reset, newDefaults);
    SortedMap<RelationId, SortedMap<String, String>> comments =
        changed(earlier.comments(), later.comments(), AccessDelta::changedComments);
    missing(earlier.comments(), later.comments())
        .forEach(
            id -> comments.put(id, changedComments(earlier.comments().get(id), new TreeMap<>())));
    return new AccessDelta(
        changed(earlier.ownSchemas(), later.ownSchemas(), ChangedSchema::between),
        missing(earlier.ownSchemas(), later.ownSchemas()),
        changed(
            earlier.relations(),
            later.relations(),
            (old, now) -> requireNonNull(AclDelta.between(old, now))),
        missing(earlier.relations(), later.relations()),
        newDefaults,
        defaults,
        AclDelta.between(earlier.database(), later.database()),
        comments);
  }

  private static SortedMap<String, String> changedComments(
      @Nullable SortedMap<String, String> earlier, SortedMap<String, String> later) {
    Map<String, String> before = requireNonNullElse(earlier, Map.of());
    SortedMap<String, String> texts = changed(before, later, (_, text) -> text);
    missing(before, later).forEach(column -> texts.put(column, ""));
    return texts;
  }

  /** What has not changed takes no memory of its own. */
  Access after(Access earlier) {
    return new Access(
        patched(earlier.ownSchemas(), droppedSchemas, schemas, (old, delta) -> delta.after(old)),
        patched(earlier.relations(), unlisted, relations, (old, delta) -> delta.after(old)),
        CatalogDelta.join(earlier.defaults(), newDefaults, defaults),
        database == null ? null : database.after(earlier.database()),
        patched(earlier.comments(), List.of(), comments, AccessDelta::commentsAfter));
  }

  private static @Nullable SortedMap<String, String> commentsAfter(
      @Nullable SortedMap<String, String> earlier, SortedMap<String, String> texts) {
    SortedMap<String, String> all =
        patched(
            earlier == null ? new TreeMap<>() : earlier,
            List.of(),
            texts,
            (_, text) -> text.isEmpty() ? null : text);
    return all.isEmpty() ? null : all;
  }

  private static <K, V, D> SortedMap<K, D> changed(
      Map<K, V> earlier, Map<K, V> later, BiFunction<@Nullable V, V, D> difference) {
    SortedMap<K, D> changes = new TreeMap<>();
    later.forEach((key, value) -> {
      if (!Objects.equals(value, earlier.get(key))) {
        changes.put(key, difference.apply(earlier.get(key), value));
      }
    });
    return changes;
  }

  static <K> List<K> missing(Map<K, ?> earlier, Map<K, ?> later) {
    return earlier.keySet().stream().filter(key -> !later.containsKey(key)).toList();
  }

  private static <K, V, D> SortedMap<K, V> patched(
      SortedMap<K, V> earlier,
      List<K> removed,
      Map<K, D> changes,
      BiFunction<@Nullable V, D, @Nullable V> patch) {
    if (removed.isEmpty() && changes.isEmpty()) {
      return earlier;
    }
    SortedMap<K, V> all = new TreeMap<>(earlier);
    removed.forEach(all::remove);
    changes.forEach((key, change) -> all.compute(key, (_, old) -> patch.apply(old, change)));
    return all;
  }
}
