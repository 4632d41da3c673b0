package io.tidemark.consensus.raft;

import io.microraft.statemachine.StateMachine;
import io.tidemark.consensus.log.LogSnapshot;
import io.tidemark.consensus.log.MemoryLog;
import io.tidemark.consensus.log.Operation;
import io.tidemark.runtime.Platform;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes MicroRaft's calls on. MicroRaft would log a failure and go on with a state that differs.
 */
final class MachineAdapter implements StateMachine {
  /** Records stay in memory until a snapshot, so large ones must not wait for its turn. */
  private static final int BYTES_PER_SNAPSHOT = 8 << 20;

  private final Platform platform;
  private final MemoryLog log;
  private final RaftEngine.Listener listener;

  private final Runnable askForSnapshot;
  private long appliedBytes;

  MachineAdapter(
      Platform platform, MemoryLog log, RaftEngine.Listener listener, Runnable askForSnapshot) {
    this.askForSnapshot = askForSnapshot;
    this.platform = platform;
    this.log = log;
    this.listener = listener;
  }

  static void haltOnFailure(Platform platform, Runnable call) {
    try {
      call.run();
    } catch (RuntimeException | Error failure) {
      platform.halt(failure);
    }
  }

  @Override
  public Object runOperation(long index, Object operation) {
    haltOnFailure(platform, () -> listener.apply(log.positionAt(index), (Operation) operation));
    appliedBytes += operation instanceof Operation.Apply(byte[] bytes) ? bytes.length : 0;
    if (appliedBytes > BYTES_PER_SNAPSHOT) {
      appliedBytes = 0;
      askForSnapshot.run();
    }
    return index;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    appliedBytes = 0;
    haltOnFailure(platform, () -> chunks.accept(listener.snapshot()));
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    haltOnFailure(
        platform,
        () -> listener.restore(new LogSnapshot(log.positionAt(index), (byte[]) chunks.getFirst())));
  }

  @Override
  public Object getNewTermOperation() {
    return new Operation.OpenTerm();
  }
}
