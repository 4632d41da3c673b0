package io.tidemark.coordinator.state;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The placement, with the changes that led up to it. Safe from any thread. */
public final class Placements {
  private static final int REMEMBERED = 16;

  private final Placement latest;
  private final List<PlacementChange> recent;
  private @Nullable PlacementChange whole;

  Placements(PlacementChange whole) {
    this(PlacementChange.apply(Placement.NONE, List.of(whole)), List.of());
  }

  private Placements(Placement latest, List<PlacementChange> recent) {
    this.latest = latest;
    this.recent = recent;
  }

  public Placement latest() {
    return latest;
  }

  /** Returns what a node lacks that has this version. */
  public List<PlacementChange> since(long version) {
    long missed = Math.max(0, latest.version() - version);
    return missed > recent.size() || (version == 0 && missed > 1)
        ? List.of(whole())
        : recent.subList(recent.size() - (int) missed, recent.size());
  }

  synchronized PlacementChange whole() {
    if (whole == null) {
      whole = PlacementChange.between(Placement.NONE, latest);
    }
    return whole;
  }

  /** Takes a change to the next version. */
  Placements then(PlacementChange change) {
    List<PlacementChange> changes =
        new ArrayList<>(recent.subList(recent.size() < REMEMBERED ? 0 : 1, recent.size()));
    changes.add(change);
    return new Placements(PlacementChange.apply(latest, List.of(change)), changes);
  }
}
