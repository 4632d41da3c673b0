package io.tidemark.protocol;

import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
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
public record WorkerGroups(List<List<NodeId>> groups) {
  public static final WorkerGroups DIRECT = new WorkerGroups(List.of());

  /** From this many members on, groups cost less than messages between all pairs. */
  public static final int GROUPED_FROM = 96;

  /** The same where workers outnumber processors, so that messages are most of their work. */
  public static final int CROWDED_GROUPED_FROM = 20;

  /**
   * Returns the groups of the next generation. Until the cluster has changed in size by about a
   * quarter, members keep their seats.
   *
   * @param members with those of one machine next to each other
   */
  public WorkerGroups next(List<NodeId> members, int groupedFrom) {
    int square = groups.size() * groups.size();
    if (!isDirect() && Math.abs(members.size() - square) <= square / 4 + groups.size()) {
      return seating(members);
    }
    if (members.size() < groupedFrom) {
      return DIRECT;
    }
    int size = members.size();
    int count = (int) Math.round(Math.sqrt(size));
    return new WorkerGroups(
        IntStream.range(0, count)
            .mapToObj(i -> List.copyOf(members.subList(i * size / count, (i + 1) * size / count)))
            .toList());
  }

  /** Gives newcomers the seats of absent workers, and then further ones in the smallest groups. */
  private WorkerGroups seating(List<NodeId> members) {
    Set<NodeId> seated = groups.stream().flatMap(List::stream).collect(Collectors.toSet());
    Set<NodeId> present = new HashSet<>(members);
    Iterator<NodeId> newcomers = members.stream().filter(node -> !seated.contains(node)).iterator();
    List<List<NodeId>> next = new ArrayList<>();
    for (List<NodeId> group : groups) {
      List<NodeId> seats = new ArrayList<>(group);
      seats.replaceAll(
          node -> present.contains(node) || !newcomers.hasNext() ? node : newcomers.next());
      next.add(seats);
    }
    newcomers.forEachRemaining(
        node -> Collections.min(next, Comparator.comparingInt(List::size)).add(node));
    return new WorkerGroups(next);
  }

  public boolean isDirect() {
    return groups.isEmpty();
  }

  public Timings timings() {
    return isDirect() ? Timings.DIRECT : Timings.grouped(groups.size());
  }
}
