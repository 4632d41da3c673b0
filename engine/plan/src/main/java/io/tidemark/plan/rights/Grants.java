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
 * The rights to read single relations.
 *
 * @param byUser each user's relations, in the order of their ids
 */
public record Grants(SortedMap<String, List<RelationId>> byUser) {
  /** Stands for all users, since no user can have this name. */
  public static final String PUBLIC = "";

  /** Marks a user's grants that stand in for the role which reads all. No name has a NUL. */
  private static final String FOR_ROLE = "\0";

  /** Returns whether a user has been granted a relation, by name or through PUBLIC. */
  public boolean allow(String user, RelationId relation) {
    return has(user, relation) || has(PUBLIC, relation);
  }

  public boolean has(String grantee, RelationId relation) {
    return lists(grantee, relation) || lists(FOR_ROLE + grantee, relation);
  }

  /** Returns the users who have grants, and perhaps {@link #PUBLIC}. */
  public Stream<String> grantees() {
    return byUser.keySet().stream().map(key -> key.replace(FOR_ROLE, "")).distinct();
  }

  public boolean mention(RelationId relation) {
    return byUser.keySet().stream().anyMatch(key -> lists(key, relation));
  }

  public Grants adding(String grantee, Collection<RelationId> relations) {
    return with(grantee, Stream.concat(of(grantee), relations.stream()));
  }

  /** Adds grants that last only until the user is granted the role again, or has it revoked. */
  public Grants addingForRole(String user, Collection<RelationId> relations) {
    return adding(FOR_ROLE + user, relations);
  }

  public Grants withoutThoseForRole(String user) {
    return with(FOR_ROLE + user, Stream.empty());
  }

  public Grants removing(String grantee, Collection<RelationId> relations) {
    return with(grantee, of(grantee).filter(id -> !relations.contains(id)))
        .with(FOR_ROLE + grantee, of(FOR_ROLE + grantee).filter(id -> !relations.contains(id)));
  }

  public Grants without(String grantee) {
    return with(grantee, Stream.empty()).withoutThoseForRole(grantee);
  }

  /** Returns the grants once some relations are gone, and others have taken the places of some. */
  public Grants after(Collection<RelationId> gone, Map<RelationId, RelationId> successors) {
    if (gone.stream().noneMatch(this::mention)) {
      // The catalogs of all readable epochs are in memory, and share what has not changed.
      return this;
    }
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

  private boolean lists(String key, RelationId relation) {
    return Collections.binarySearch(byUser.getOrDefault(key, List.of()), relation) >= 0;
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
