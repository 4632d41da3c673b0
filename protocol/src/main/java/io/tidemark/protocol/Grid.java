package io.tidemark.protocol;

import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The groups through which a large cluster's rows, barriers and reports travel. A worker keeps its
 * seat while it is down, so that a failure moves nobody else's connections.
 *
 * @param groups none if all workers talk to each other and to the coordinators directly
 */
public record Grid(List<List<NodeId>> groups) {
  public static final Grid DIRECT = new Grid(List.of());

  /** From this many members on, groups cost less than messages between all pairs. */
  public static final int GROUPED_FROM = 96;

  /**
   * Returns the grid of the next generation, which is this one for as long as it fits.
   *
   * @param members with those of one machine next to each other
   */
  public Grid next(List<NodeId> members, int groupedFrom) {
    Set<NodeId> seated = groups.stream().flatMap(List::stream).collect(Collectors.toSet());
    if (seated.containsAll(members) && 4L * members.size() >= 3L * seated.size()) {
      return this;
    }
    if (members.size() < groupedFrom) {
      return DIRECT;
    }
    int size = members.size();
    int count = (int) Math.round(Math.sqrt(size));
    return new Grid(
        IntStream.range(0, count)
            .mapToObj(i -> List.copyOf(members.subList(i * size / count, (i + 1) * size / count)))
            .toList());
  }

  public boolean isDirect() {
    return groups.isEmpty();
  }

  public Tempo tempo() {
    return isDirect() ? Tempo.DIRECT : Tempo.grouped(groups.size());
  }
}
