package io.tidemark.plan;

import io.tidemark.types.RelationId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The rights to read single relations.
 *
 * @param byUser each user's relations, in the order of their ids
 */
public record Grants(SortedMap<String, List<RelationId>> byUser) {
  /** Stands for all users, since no user can have this name. */
  public static final String PUBLIC = "";

  /** Returns whether a user has been granted a relation, by name or through PUBLIC. */
  public boolean allow(String user, RelationId relation) {
    return has(user, relation) || has(PUBLIC, relation);
  }

  public boolean has(String grantee, RelationId relation) {
    return Collections.binarySearch(byUser.getOrDefault(grantee, List.of()), relation) >= 0;
  }

  public boolean mention(RelationId relation) {
    return byUser.keySet().stream().anyMatch(grantee -> has(grantee, relation));
  }

  Grants adding(String grantee, Collection<RelationId> relations) {
    return with(grantee, Stream.concat(of(grantee), relations.stream()));
  }

  Grants removing(String grantee, Collection<RelationId> relations) {
    return with(grantee, of(grantee).filter(id -> !relations.contains(id)));
  }

  Grants without(String grantee) {
    return with(grantee, Stream.empty());
  }

  /** Returns the grants once some relations are gone, and others have taken the places of some. */
  Grants after(Collection<RelationId> gone, Map<RelationId, RelationId> successors) {
    SortedMap<String, List<RelationId>> all = new TreeMap<>();
    byUser.forEach((grantee, ids) ->
        put(
            all,
            grantee,
            ids.stream()
                .map(id -> successors.getOrDefault(id, id))
                .filter(id -> !gone.contains(id))));
    return new Grants(all);
  }

  private Stream<RelationId> of(String grantee) {
    return byUser.getOrDefault(grantee, List.of()).stream();
  }

  private Grants with(String grantee, Stream<RelationId> relations) {
    SortedMap<String, List<RelationId>> all = new TreeMap<>(byUser);
    put(all, grantee, relations);
    return new Grants(all);
  }

  private static void put(
      SortedMap<String, List<RelationId>> all, String grantee, Stream<RelationId> relations) {
    List<RelationId> ids = relations.distinct().sorted().toList();
    all.compute(grantee, (_, _) -> ids.isEmpty() ? null : ids);
  }
}
