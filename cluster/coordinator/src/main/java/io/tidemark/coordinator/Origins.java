package io.tidemark.coordinator;

import io.tidemark.protocol.RestorePoint;
import io.tidemark.runtime.Disk;
import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Which backup each coordinator of a new cluster was started from. A leader that has none asks the
 * others, or it would form an empty cluster in the place of the restored one.
 */
final class Origins {
  private final Disk disk;
  private final Map<NodeId, Optional<RestorePoint>> heard = new HashMap<>();
  private final NodeId self;

  Origins(NodeId self, Disk disk) {
    this.self = self;
    this.disk = disk;
  }

  @Nullable RestorePoint own() {
    return heard.computeIfAbsent(self, _ -> RestorePointFile.read(disk)).orElse(null);
  }

  void accept(NodeId coordinator, @Nullable RestorePoint origin) {
    if (origin != null || !heard.containsKey(coordinator)) {
      heard.put(coordinator, Optional.ofNullable(origin));
    }
  }

  Optional<RestorePoint> any() {
    return Optional.ofNullable(own())
        .or(() -> heard.values().stream().flatMap(Optional::stream).findAny());
  }

  /** Returns what a new cluster has yet to hear before it can be formed, or an empty string. */
  String obstacle(List<NodeId> voters) {
    return any().isPresent() || heard.keySet().containsAll(voters)
        ? ""
        : "all of the coordinators %s to say whether they were started from a backup"
            .formatted(voters);
  }
}
