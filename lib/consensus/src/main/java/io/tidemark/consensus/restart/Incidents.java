package io.tidemark.consensus.restart;

import io.tidemark.runtime.Disk;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.NoteFile;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.types.NodeId;
import java.util.Set;

/**
 * Decides whether the operator's word on a {@link Loss} still holds. Voters tell each other the
 * last incident that is over, since one that has lost its disk has forgotten it. It belongs to the
 * voter's loop.
 */
public final class Incidents {
  private static final int FORMAT = 1;

  private final NoteFile<Saved> file;
  private final Loop diskLoop;
  private Loss loss = Loss.NONE;
  private int over;

  @Stored("incidents-file")
  record Saved(int format, int over) {}

  public Incidents(Disk disk, Loop diskLoop) {
    this.diskLoop = diskLoop;
    file = new NoteFile<>(disk, "incidents", Saved.class, FORMAT);
    over = file.load().map(Saved::over).orElse(0);
  }

  public void declare(Loss declared) {
    loss = declared;
  }

  /** Returns the last incident that the cluster has recovered from, or 0. */
  public int over() {
    return over;
  }

  public void learn(int incident) {
    if (incident > over) {
      over = incident;
      diskLoop.execute(() -> file.save(new Saved(FORMAT, incident)));
    }
  }

  /** Notes that the voters have a leader again. */
  public void recovered() {
    learn(loss.incident());
  }

  public Set<NodeId> givenUp() {
    return loss.incident() > over ? loss.voters() : Set.of();
  }
}
