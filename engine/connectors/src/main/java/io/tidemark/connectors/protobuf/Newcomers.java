package io.tidemark.connectors.protobuf;

import io.tidemark.connectors.protobuf.FieldNumbers.Numbered;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The messages that appear in the course of a subject, in one direction of time. If a field leaves
 * its message, it may live on under its name in any of them, however the messages were paired. So
 * the names that they give such a field are doubtful. Their numbers mean nothing here, or the
 * removal of any type would stop a source with several.
 */
final class Newcomers {
  private static final int NEVER = Integer.MAX_VALUE;

  /** How messages were paired, in the same direction. */
  interface Pairing {
    /** Returns the only twin or namesake that follows a message's last version, or null. */
    @Nullable FieldNumbers plainHeirOf(String message);

    /** Returns the same for what its first version follows. */
    @Nullable FieldNumbers plainForebearOf(String message);

    /** Returns the names that a message and its heirs give their fields, or may give them. */
    Stream<Rename> renamesIn(String message);
  }

  record Rename(Numbered field, String name) {}

  private record Arrival(String message, int version, Rename rename) {}

  private final List<Map<String, FieldNumbers>> files;
  private final Pairing pairing;

  /** For each version, the messages that the one before lacks, even in another package. */
  private final List<List<FieldNumbers>> arrivals = new ArrayList<>();

  /** Their renames, by the name that the field had. */
  private final Map<String, List<Arrival>> renames = new HashMap<>();

  /** Takes the messages of each version by their full names. */
  Newcomers(List<Map<String, FieldNumbers>> files, Pairing pairing) {
    this.files = files;
    this.pairing = pairing;
    Map<String, Integer> lastArrivals = new LinkedHashMap<>();
    for (int version = 0; version < files.size(); version++) {
      Set<String> known = files.get(Math.max(0, version - 1)).keySet();
      arrivals.add(
          files.get(version).values().stream()
              .filter(each -> !known.contains(each.message()) && !hasMoved(each, known))
              .toList());
      for (FieldNumbers each : arrivals.getLast()) {
        lastArrivals.put(each.message(), version);
      }
    }
    lastArrivals.forEach((message, version) ->
        pairing
            .renamesIn(message)
            .distinct()
            .forEach(rename ->
                renames
                    .computeIfAbsent(rename.field.name(), _ -> new ArrayList<>())
                    .add(new Arrival(message, version, rename))));
  }

  private boolean hasMoved(FieldNumbers message, Set<String> known) {
    FieldNumbers forebear = pairing.plainForebearOf(message.message());
    return forebear != null && forebear.hasNameOf(message) && known.contains(forebear.message());
  }

  /**
   * Returns the further names that other messages may have given a field.
   *
   * @param names those that it surely has
   * @param chain the names of its message
   */
  Collection<String> namesFor(Numbered field, List<String> names, List<String> chain) {
    Set<String> found = new LinkedHashSet<>();
    int since = names.stream().anyMatch(renames::containsKey) ? firstRival(names, chain) : NEVER;
    Deque<String> open = new ArrayDeque<>(since == NEVER ? List.of() : names);
    while (!open.isEmpty()) {
      for (Arrival arrival : renames.getOrDefault(open.remove(), List.of())) {
        String name = arrival.rename.name;
        if (arrival.version >= since
            && !chain.contains(arrival.message)
            && field.fits(arrival.rename.field)
            && !names.contains(name)
            && found.add(name)) {
          open.add(name);
        }
      }
    }
    return found;
  }

  /** Returns the first version whose new messages may have taken a field over. */
  private int firstRival(List<String> names, List<String> chain) {
    int first = NEVER;
    int since = NEVER;
    for (int next = 1; next < files.size(); next++) {
      for (String message : chain) {
        FieldNumbers holder = files.get(next - 1).get(message);
        if (holder == null) {
          continue;
        }
        first = Math.min(first, next);
        FieldNumbers heir = heirIn(next, message);
        if (heir == null) {
          // A new name may have stood beside the old one for a while.
          return first;
        }
        for (String name : names) {
          Numbered held = holder.byName().get(name);
          if (held != null && !stays(held, holder, heir) && hasRival(next, name)) {
            since = Math.min(since, next);
          }
        }
      }
    }
    return since;
  }

  private @Nullable FieldNumbers heirIn(int version, String message) {
    FieldNumbers same = files.get(version).get(message);
    if (same != null) {
      return same;
    }
    FieldNumbers heir = pairing.plainHeirOf(message);
    return heir != null && files.get(version).containsKey(heir.message()) ? heir : null;
  }

  private static boolean stays(Numbered field, FieldNumbers holder, FieldNumbers heir) {
    Numbered same = heir.byName().get(field.name());
    return holder.hasNameOf(heir) && same != null && same.number() == field.number();
  }

  private boolean hasRival(int version, String name) {
    return arrivals.get(version).stream()
        .filter(each -> each.byName().containsKey(name))
        .anyMatch(each -> pairing.plainForebearOf(each.message()) == null);
  }
}
