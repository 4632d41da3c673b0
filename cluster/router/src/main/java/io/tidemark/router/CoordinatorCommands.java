package io.tidemark.router;

import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.CoordinatorList;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Packed;
import io.tidemark.runtime.Platform;
import io.tidemark.runtime.codec.Codec;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends commands to the coordinators, and completes each one's future with its outcome. */
final class CoordinatorCommands {
  private final Platform platform;
  private final Loop loop;
  private final Supplier<CoordinatorList> roster;
  private final Requester requester;

  /** Requests bear the heartbeats' incarnation, so that the log tells which process has asked. */
  CoordinatorCommands(
      Platform platform, Loop loop, Supplier<CoordinatorList> roster, long incarnation) {
    this.platform = platform;
    this.loop = loop;
    this.roster = roster;
    requester = new Requester(platform, incarnation, Duration.ofMillis(300));
  }

  <T> CompletableFuture<T> run(Command command, Class<T> resultType, Outcome.Failed onSilence) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    loop.execute(() -> submit(command, List.of(), onSilence, result));
    return result.thenApply(bytes -> Codec.decode(bytes, resultType));
  }

  /** Completes with the catalog version that has the change. */
  CompletableFuture<Long> define(
      Statement.Ddl ddl,
      @Nullable Actor author,
      List<AdvisoryLock> held,
      CompletableFuture<?> cancel) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    Command define = new Command.Define(ddl, author, held.stream().map(AdvisoryLock::key).toList());
    loop.execute(() -> {
      Command stop = new Command.Cancel(submit(define, held, Outcomes.UNKNOWN, result));
      var _ = cancel.thenCompose(_ -> run(stop, Long.class, Outcomes.UNKNOWN));
    });
    return result.thenApply(bytes -> Codec.decode(bytes, Long.class));
  }

  /** Takes a coordinator's answer, on the loop. */
  void settle(ToGateway.Settled answer) {
    CompletableFuture<byte[]> result = requester.settle(answer.id(), answer.outcome());
    if (result != null) {
      Outcomes.complete(result, answer.outcome());
    }
  }

  void tick() {
    requester.tick();
  }

  /** Neither sends nor repeats a command once one of the locks that it needs is lost. */
  private long submit(
      Command command,
      List<AdvisoryLock> held,
      Outcome.Failed onSilence,
      CompletableFuture<byte[]> result) {
    Packed packed = Packed.of(command);
    return requester.submit(
        id -> {
          if (held.stream().noneMatch(AdvisoryLock::isLost)) {
            platform
                .network()
                .sendToAll(
                    roster.get().coordinators(),
                    Channel.COORDINATOR,
                    new ToCoordinator.Submit(id, command instanceof Command.Administer, packed));
          }
        },
        onSilence,
        result);
  }
}
