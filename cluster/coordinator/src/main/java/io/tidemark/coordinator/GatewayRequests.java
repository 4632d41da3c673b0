package io.tidemark.coordinator;

import io.tidemark.consensus.ReplicatedLog;
import io.tidemark.coordinator.membership.NodeRegistry;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.reads.Announcer;
import io.tidemark.coordinator.reads.GatewayLeases;
import io.tidemark.coordinator.reads.PinLimits;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.Receipts;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToCoordinator.GatewayStatus;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers what gateways send a coordinator. Its calls take a leader only while that leads. */
record GatewayRequests(
    Network network,
    ReplicatedLog log,
    NodeRegistry register,
    WorkerHeartbeats workers,
    GatewayLeases gateways,
    LockLeases locks,
    Announcer announcer,
    ClusterReporter reporter) {
  void askGateways(NodeId asker, ToCoordinator.AskGateways question) {
    List<NodeId> all =
        Stream.concat(Stream.of(asker), gateways.heard().stream().map(GatewayStatus::gateway))
            .distinct()
            .toList();
    ToGateway order = new ToGateway.SessionsAsked(asker, question.id(), question.order(), all);
    all.stream()
        .filter(gateway -> gateway.equals(asker) || !question.answered().contains(gateway))
        .forEach(gateway -> network.send(gateway, Channel.GATEWAY, order));
  }

  void renew(NodeId from, GatewayStatus status, ClusterState state, @Nullable Leader leader) {
    if (announcer.refused().contains(status.gateway())) {
      return;
    }
    boolean isNews = gateways.accept(status);
    if (!from.equals(status.gateway())) {
      return;
    }
    if (leader == null) {
      log.leader()
          .filter(node -> !node.equals(network.self()))
          .ifPresent(node -> network.send(node, Channel.COORDINATOR, status));
    }
    if (leader != null && status.delayNanos() > ToGateway.UsualDelay.NEGLIGIBLE_NANOS) {
      network.send(from, Channel.GATEWAY, new ToGateway.UsualDelay(gateways.usualDelayNanos()));
    }
    // A follower answers too, since the leader's announcements may not reach this gateway.
    if (isNews && (leader != null || log.isCaughtUp())) {
      announcer.tell(status);
      if (status.fromServingNode() && announcer.servedEpoch() > 0) {
        network.send(
            from,
            Channel.GATEWAY,
            new ToGateway.Kept(state.history().notice(state.placement().generation())));
      }
    }
  }

  void submit(
      NodeId gateway, ToCoordinator.Submit request, ClusterState state, @Nullable Leader leader) {
    RequestId id = request.id();
    Receipts receipts = state.receiptsOf(gateway, id);
    Outcome outcome = receipts.outcomeOf(id);
    if (outcome != null && (!request.administers() || outcome instanceof Outcome.Failed)) {
      if (leader != null) {
        leader.repeated(id);
      }
      network.send(gateway, Channel.GATEWAY, new ToGateway.Settled(id, outcome));
      return;
    }
    if (leader == null) {
      return;
    }
    Command command = request.command();
    if (command instanceof Command.Administer order) {
      leader.membershipManager().submit(gateway, id, order);
    } else if (command instanceof Command.Report) {
      answer(gateway, id, reporter.report(state, leader, register, announcer));
    } else if (command instanceof Command.ReportCosts) {
      answer(gateway, id, reporter.costs(state.history().newestCatalog()));
    } else if (command instanceof Command.ReportWorkers) {
      answer(gateway, id, reporter.workers(state, leader));
    } else if (command instanceof Command.ReportSteps) {
      answer(gateway, id, leader.trace.report());
    } else if (command instanceof Command.ReportAudit) {
      answer(gateway, id, new Command.Audit(state.audited()));
    } else if (command instanceof Command.ReportLastDay) {
      answer(gateway, id, leader.lastDay());
    } else if (command instanceof Command.Pin
        && PinLimits.refusal(workers) instanceof Outcome.Failed refusal) {
      network.send(gateway, Channel.GATEWAY, new ToGateway.Settled(id, refusal));
    } else if (receipts.isNew(id) && locks.allow(gateway, command)) {
      Outcome.Failed refusal = refusal(command, state, leader);
      if (refusal == null) {
        leader.submit(new CommitLogRecord.Submitted(gateway, id, command));
      } else {
        // It goes through the log, since a repeat of the request may be judged differently.
        leader.append(new CommitLogRecord.Administered(gateway, id, null, refusal));
      }
    }
  }

  private Outcome.@Nullable Failed refusal(Command command, ClusterState state, Leader leader) {
    if (Finalization.isAskedBy(command)) {
      return Finalization.refusal(reporter.report(state, leader, register, announcer).nodes());
    }
    if (command instanceof Command.Define(Statement.Ddl ddl, _, _)
        && ddl.parts().stream().anyMatch(Statement.ResetTime.class::isInstance)
        && !state.history().latest().isAheadOf(register.agreedWallMillis())) {
      return new Outcome.Failed(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the time needs no reset, since now() is not ahead of the clocks");
    }
    if (command instanceof Command.Define define && !state.canAudit(define)) {
      return new Outcome.Failed(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a user who is no administrator can make 10,000 changes of definitions and rights in an hour, since the audit log keeps them all; try again later");
    }
    return null;
  }

  private void answer(NodeId gateway, RequestId id, Object report) {
    network.send(
        gateway,
        Channel.GATEWAY,
        new ToGateway.Settled(id, new Outcome.Done(Codec.encode(report))));
  }
}
