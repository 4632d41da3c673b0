package io.tidemark.plan.rights;

import com.google.common.collect.MapMaker;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The map of an {@link Acl}, which keeps its order and cannot be changed. Users times tables makes
 * millions of entries, so each takes few bytes, and equal lists are one object on a node.
 */
final class HolderMap extends AbstractMap<String, String> {
  /** By their hashes, since a key that had the lists would keep them alive. */
  private static final Map<Integer, HolderMap> SHARED = new MapMaker().weakValues().makeMap();

  private final Lists lists;

  /** A hash table of positions, which count from 1. */
  private final int[] slots;

  private record Lists(List<String> roles, List<String> letters) {}

  private HolderMap(Lists given) {
    lists = new Lists(interned(given.roles), interned(given.letters));
    slots = new int[size() + size() / 2 + 1];
    for (int i = 0; i < size(); i++) {
      slots[slotOf(lists.roles.get(i))] = i + 1;
    }
  }

  static HolderMap of(Map<String, String> letters) {
    if (letters instanceof HolderMap same) {
      return same;
    }
    Lists lists = new Lists(List.copyOf(letters.keySet()), List.copyOf(letters.values()));
    int hash = lists.hashCode();
    HolderMap known = SHARED.get(hash);
    if (known == null || !known.lists.equals(lists)) {
      known = new HolderMap(lists);
      SHARED.put(hash, known);
    }
    return known;
  }

  private static List<String> interned(List<String> texts) {
    return texts.stream().map(String::intern).toList();
  }

  private int slotOf(Object role) {
    // Names that count up have hashes that do, which would fill long runs of slots.
    int slot = (int) ((Integer.toUnsignedLong(role.hashCode() * 0x9E3779B9) * slots.length) >>> 32);
    while (slots[slot] != 0 && !lists.roles.get(slots[slot] - 1).equals(role)) {
      slot = (slot + 1) % slots.length;
    }
    return slot;
  }

  @Override
  public @Nullable String get(Object role) {
    int position = slots[slotOf(role)];
    return position == 0 ? null : lists.letters.get(position - 1);
  }

  @Override
  public boolean containsKey(Object role) {
    return get(role) != null;
  }

  @Override
  public int size() {
    return lists.roles.size();
  }

  @Override
  public Set<Entry<String, String>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<String, String>> iterator() {
        return IntStream.range(0, size())
            .mapToObj(i -> Map.entry(lists.roles.get(i), lists.letters.get(i)))
            .iterator();
      }

      @Override
      public int size() {
        return lists.roles.size();
      }
    };
  }
}
