package io.tidemark.coordinator.state;

import com.google.common.collect.Sets;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogBuilder;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.rights.Access;
import io.tidemark.plan.rights.Acl;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Refuses to let all that a catalog has besides its relations outgrow some node's heap: roles,
 * privileges, schemas and comments. That is measured as it is sent, so no part can be forgotten.
 * What does not make it larger is never refused.
 */
final class RightsRoom {
  /** A node has the log's catalog, the last few that it has received, and their bytes. */
  private static final int HEAP_PER_ENCODED_BYTE = 16;

  /** What an entry takes in a copy of a map, or of the roles with their index. */
  private static final int ENTRY_BYTES = 64;

  /** Lists of privileges are more compact, and equal ones are shared. */
  private static final int HOLDERS_PER_ENTRY = 4;

  private RightsRoom() {}

  /** Takes the catalogs that readers keep, in their order. */
  static void check(
      Catalog before, Catalog after, List<Catalog> held, List<CatalogRoom.Heap> heaps) {
    CatalogRoom.Heap least =
        heaps.stream().min(Comparator.comparingLong(CatalogRoom.Heap::bytes)).orElse(null);
    if (least == null) {
      return;
    }
    long limit = least.bytes() / HEAP_PER_ENCODED_BYTE;
    long bytes = encodedBytes(after);
    long copies = copiedBytes(held);
    if ((bytes <= limit && copies <= 2 * limit) || bytes <= encodedBytes(before)) {
      return;
    }
    throw bytes > limit
        ? new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "too many roles, privileges, schemas and comments: node %s has room for %d MB of them; drop some, or give the nodes more memory"
                .formatted(least.node().name(), limit >> 20))
        : new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "pins, transactions or backups keep %d MB of earlier roles and privileges on the heap of node %s; release them, or try again later"
                .formatted(Math.ceilDiv(copies, 1 << 20), least.node().name()));
  }

  /** A short comment counts for more, since it takes an entry of a map and two strings. */
  private static long encodedBytes(Catalog catalog) {
    CatalogBuilder rest =
        catalog.removing(catalog.userRelations().stream().map(Relation::id).toList()).next();
    Access access = catalog.access();
    long comments = access.comments().values().stream().mapToLong(Map::size).sum();
    return ENTRY_BYTES / 2 * comments
        + Codec.encodedLength(
            rest.version(0).nextId(0).access(access).grants(catalog.grants()).build());
  }

  /** Catalogs share their entries, but not a map or list in which one has changed. */
  private static long copiedBytes(List<Catalog> held) {
    long entries = 0;
    Set<Map<String, String>> lists = Sets.newIdentityHashSet();
    ToLongFunction<Acl> entriesOfList =
        acl -> lists.add(acl.letters()) ? Math.ceilDiv(acl.letters().size(), HOLDERS_PER_ENTRY) : 0;
    for (int i = 1; i < held.size(); i++) {
      Catalog earlier = held.get(i - 1);
      Catalog later = held.get(i);
      Access old = earlier.access();
      Access now = later.access();
      entries +=
          (earlier.users().equals(later.users()) ? 0 : earlier.users().size())
              + copied(old.relations(), now.relations(), entriesOfList)
              + copied(
                  old.ownSchemas(), now.ownSchemas(), each -> entriesOfList.applyAsLong(each.acl()))
              + copied(old.comments(), now.comments(), RightsRoom::entriesOfComments)
              + copied(old.onDatabase().letters(), now.onDatabase().letters(), _ -> 0);
    }
    return ENTRY_BYTES * entries;
  }

  private static long entriesOfComments(Map<String, String> texts) {
    return texts.values().stream().mapToLong(text -> 1 + text.length() / ENTRY_BYTES).sum();
  }

  private static <K, V> long copied(Map<K, V> earlier, Map<K, V> later, ToLongFunction<V> entries) {
    if (earlier.equals(later)) {
      return 0;
    }
    return earlier.size()
        + earlier.entrySet().stream()
            .filter(each -> !each.getValue().equals(later.get(each.getKey())))
            .mapToLong(each -> entries.applyAsLong(each.getValue()))
            .sum();
  }
}
