package io.tidemark.plan.rights;

import io.tidemark.types.RelationId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The rights to read single relations that releases up to 0.5.0 have granted, and those that stand
 * in for a role. They count beside each relation's {@link Acl}.
 *
 * @param byGrantee each one's relations, in the order of their ids
 */
public record Grants(SortedMap<Grantee, List<RelationId>> byGrantee) {
  public static final Grantee PUBLIC = new Grantee.Everybody();

  /** Returns whether a user has been granted a relation, by name or through PUBLIC. */
  public boolean allow(String user, RelationId relation) {
    return has(new Grantee.Named(user), relation) || has(PUBLIC, relation);
  }

  public boolean has(Grantee grantee, RelationId relation) {
    return lists(grantee, relation)
        || (grantee instanceof Grantee.Named(String user)
            && lists(new Grantee.InPlaceOfRole(user), relation));
  }

  /** Returns those who have grants, as statements name them. */
  public Stream<Grantee> grantees() {
    return byGrantee.keySet().stream()
        .map(key ->
            key instanceof Grantee.InPlaceOfRole(String user) ? new Grantee.Named(user) : key)
        .distinct();
  }

  public boolean mention(RelationId relation) {
    return byGrantee.keySet().stream().anyMatch(key -> lists(key, relation));
  }

  public Grants adding(Grantee grantee, Collection<RelationId> relations) {
    return with(grantee, Stream.concat(of(grantee), relations.stream()));
  }

  public Grants removing(Grantee grantee, Collection<RelationId> relations) {
    Grants rest = with(grantee, of(grantee).filter(id -> !relations.contains(id)));
    return grantee instanceof Grantee.Named(String user)
        ? rest.removing(new Grantee.InPlaceOfRole(user), relations)
        : rest;
  }

  public Grants without(Grantee grantee) {
    Grants rest = with(grantee, Stream.empty());
    return grantee instanceof Grantee.Named(String user)
        ? rest.without(new Grantee.InPlaceOfRole(user))
        : rest;
  }

  /** Returns the grants once some relations are gone, and others have taken the places of some. */
  public Grants after(Collection<RelationId> gone, Map<RelationId, RelationId> successors) {
    if (gone.stream().noneMatch(this::mention)) {
      // The catalogs of all readable epochs are in memory, and share what has not changed.
      return this;
    }
    SortedMap<Grantee, List<RelationId>> all = new TreeMap<>();
    byGrantee.forEach((grantee, ids) ->
        put(
            all,
            grantee,
            ids.stream()
                .map(id -> successors.getOrDefault(id, id))
                .filter(id -> !gone.contains(id))));
    return new Grants(all);
  }

  private boolean lists(Grantee key, RelationId relation) {
    return Collections.binarySearch(byGrantee.getOrDefault(key, List.of()), relation) >= 0;
  }

  private Stream<RelationId> of(Grantee grantee) {
    return byGrantee.getOrDefault(grantee, List.of()).stream();
  }

  private Grants with(Grantee grantee, Stream<RelationId> relations) {
    SortedMap<Grantee, List<RelationId>> all = new TreeMap<>(byGrantee);
    put(all, grantee, relations);
    return new Grants(all);
  }

  private static void put(
      SortedMap<Grantee, List<RelationId>> all, Grantee grantee, Stream<RelationId> relations) {
    List<RelationId> ids = relations.distinct().sorted().toList();
    all.compute(grantee, (_, _) -> ids.isEmpty() ? null : ids);
  }
}
