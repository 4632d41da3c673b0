package io.tidemark.coordinator;

import io.tidemark.runtime.Disk;
import io.tidemark.runtime.NoteFile;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the operator's word still holds that some workers are gone for good. It is spent
 * once a worker of that name has been heard, since that one may come to know of commits that no
 * other does. Otherwise an option that is left in a command line would skip the {@link RollCall} at
 * every later start. It belongs to the coordinator's loop.
 */
final class LostWorkers {
  private static final Logger LOG = LoggerFactory.getLogger(LostWorkers.class);
  private static final int FORMAT = 1;

  private final NoteFile<Saved> file;
  private final Set<NodeId> named;
  private final SortedSet<NodeId> spent = new TreeSet<>();

  @Stored("lost-workers-file")
  record Saved(int format, List<NodeId> spent) {}

  /** A start that does not name a worker lets a later one name it anew. */
  LostWorkers(Disk disk, Set<NodeId> named) {
    this.named = Set.copyOf(named);
    file = new NoteFile<>(disk, "lost-workers", Saved.class, FORMAT);
    file.load().ifPresent(saved -> spent.addAll(saved.spent));
    if (spent.retainAll(named)) {
      save();
    }
    if (!spent.isEmpty()) {
      LOG.warn(
          "--lost-workers no longer holds for {}, which have been back since. To give them up again, first start this node once without it.",
          spent);
    }
  }

  Set<NodeId> givenUp() {
    return named.stream().filter(worker -> !spent.contains(worker)).collect(Collectors.toSet());
  }

  /** Blocks on the disk, once for each name, so that the note precedes that worker's commits. */
  void heard(NodeId worker) {
    if (named.contains(worker) && spent.add(worker)) {
      save();
    }
  }

  private void save() {
    file.save(new Saved(FORMAT, List.copyOf(spent)));
  }
}
