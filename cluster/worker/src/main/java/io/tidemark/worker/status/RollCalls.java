package io.tidemark.worker.status;

import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Finds out for the leader which workers this one cannot talk to. It belongs to the control loop.
 */
public final class RollCalls {
  /** One lost message must not pass for a cut. */
  private static final int TRIES = 5;

  private final Network network;
  private final Loop loop;
  private SortedSet<NodeId> silent = new TreeSet<>();
  private long id;

  public RollCalls(Network network, Loop loop) {
    this.network = network;
    this.loop = loop;
  }

  public void start(NodeId leader, ToWorker.RollCall order) {
    id = order.id();
    silent = new TreeSet<>(order.workers());
    silent.remove(network.self());
    call(leader, order, TRIES);
  }

  public void receive(NodeId worker, ToWorker.Hail hail) {
    if (!hail.isAnswer()) {
      network.send(worker, Channel.WORKER, new ToWorker.Hail(hail.id(), true));
    } else if (hail.id() == id) {
      silent.remove(worker);
    }
  }

  private void call(NodeId leader, ToWorker.RollCall order, int triesLeft) {
    if (order.id() != id) {
      return;
    }
    if (triesLeft == 0 || silent.isEmpty()) {
      network.send(
          leader, Channel.COORDINATOR, new ToCoordinator.Unreached(id, List.copyOf(silent)));
      return;
    }
    network.sendToAll(List.copyOf(silent), Channel.WORKER, new ToWorker.Hail(id, false));
    loop.schedule(order.patience().dividedBy(TRIES), () -> call(leader, order, triesLeft - 1));
  }
}
