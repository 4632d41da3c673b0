package io.tidemark.plan.rights;

import com.google.common.collect.MapMaker;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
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

  private static final int[] NO_SLOTS = {};

  /** The texts in both are interned. */
  private final String[] roles;

  private final String[] letters;

  /** A hash table of positions, which count from 1. */
  private final int[] slots;

  /** Takes the slots of a map with the first {@code kept} roles, to copy them if they have room. */
  private HolderMap(String[] roles, String[] letters, int[] earlier, int kept) {
    this.roles = roles;
    this.letters = letters;
    boolean hasRoom = earlier.length > size() + size() / 4;
    slots = hasRoom ? earlier.clone() : new int[size() + size() / 2 + 1];
    for (int i = hasRoom ? kept : 0; i < size(); i++) {
      int slot = firstSlotOf(roles[i]);
      while (slots[slot] != 0) {
        slot = slotAfter(slot);
      }
      slots[slot] = i + 1;
    }
  }

  static HolderMap of(Map<String, String> letters) {
    return letters instanceof HolderMap same
        ? same
        : shared(interned(letters.keySet()), interned(letters.values()), NO_SLOTS, 0);
  }

  private static HolderMap shared(String[] roles, String[] letters, int[] earlier, int kept) {
    int hash = 31 * Arrays.hashCode(roles) + Arrays.hashCode(letters);
    HolderMap known = SHARED.get(hash);
    if (known == null
        || !Arrays.equals(known.roles, roles)
        || !Arrays.equals(known.letters, letters)) {
      known = new HolderMap(roles, letters, earlier, kept);
      SHARED.put(hash, known);
    }
    return known;
  }

  private static String[] interned(Collection<String> texts) {
    return texts.stream().map(String::intern).toArray(String[]::new);
  }

  /**
   * Returns it with other letters for some roles, and without those that get none. Each statement
   * of a script does this for each table, so the other entries are only copied.
   */
  HolderMap with(Map<String, String> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    int end = size();
    int most = end + (int) changes.keySet().stream().filter(role -> !containsKey(role)).count();
    String[] newRoles = Arrays.copyOf(roles, most);
    String[] newLetters = Arrays.copyOf(letters, most);
    for (Entry<String, String> change : changes.entrySet()) {
      int position = positionOf(change.getKey());
      int index = position == 0 ? end++ : position - 1;
      newRoles[index] = change.getKey().intern();
      newLetters[index] = change.getValue().intern();
    }
    if (!changes.containsValue("")) {
      return shared(newRoles, newLetters, slots, size());
    }
    int left = 0;
    for (int i = 0; i < most; i++) {
      if (!newLetters[i].isEmpty()) {
        newRoles[left] = newRoles[i];
        newLetters[left++] = newLetters[i];
      }
    }
    return shared(Arrays.copyOf(newRoles, left), Arrays.copyOf(newLetters, left), NO_SLOTS, 0);
  }

  private int firstSlotOf(Object role) {
    // Names that count up have hashes that do, which would fill long runs of slots.
    return (int) ((Integer.toUnsignedLong(role.hashCode() * 0x9E3779B9) * slots.length) >>> 32);
  }

  private int slotAfter(int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }

  private int positionOf(Object role) {
    int slot = firstSlotOf(role);
    while (slots[slot] != 0 && !roles[slots[slot] - 1].equals(role)) {
      slot = slotAfter(slot);
    }
    return slots[slot];
  }

  @Override
  public @Nullable String get(Object role) {
    int position = positionOf(role);
    return position == 0 ? null : letters[position - 1];
  }

  @Override
  public boolean containsKey(Object role) {
    return get(role) != null;
  }

  @Override
  public int size() {
    return roles.length;
  }

  @Override
  public Set<Entry<String, String>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<String, String>> iterator() {
        return IntStream.range(0, size()).mapToObj(i -> Map.entry(roles[i], letters[i])).iterator();
      }

      @Override
      public int size() {
        return roles.length;
      }
    };
  }
}
