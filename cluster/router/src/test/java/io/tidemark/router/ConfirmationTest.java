package io.tidemark.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.CoordinatorList;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway serves an epoch only once a majority of the coordinators has confirmed it. */
class ConfirmationTest {
  private static final int ERA = 1;

  private final Simulation simulation = new Simulation(1);
  private final Witness ann = new Witness("ann");
  private final Witness bob = new Witness("bob");
  private final Witness cy = new Witness("cy");
  private Cluster gateway;

  @BeforeEach
  void theGatewayServesEpochFive() {
    CoordinatorList all = new CoordinatorList(ERA, List.of(ann.id, bob.id, cy.id), Map.of());
    simulation
        .addNode(
            new NodeId("gateway"),
            platform -> gateway = ClusterClient.start(platform, () -> all, LocalShards.NONE))
        .start();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(query()).isEqualTo("epoch 5");
  }

  @Test
  void annAloneConfirmsNothingThoughTheGatewayHasAnEpoch() {
    bob.silent = true;
    cy.silent = true;

    assertThat(query()).isEqualTo("57P03");
  }

  @Test
  void annAndBobAreEnough() {
    cy.silent = true;

    assertThat(query()).isEqualTo("epoch 5");
  }

  @Test
  void epochFiveIsNeverServedAgainOnceBobHasHeardOfSixFromAnotherGateway() {
    cy.silent = true;
    bob.told = 6;

    assertThat(query()).isEqualTo("57P03");

    ann.committed = 6;

    assertThat(query()).isEqualTo("epoch 6");
  }

  @Test
  void bobIsToldOfAnEpochThatOnlyAnnKnewBeforeItIsServed() {
    cy.silent = true;
    ann.committed = 6;

    assertThat(query()).isEqualTo("epoch 6");
    assertThat(bob.told).isEqualTo(6);
  }

  @Test
  void bobsAnswerDoesNotCountIfItIsOfAnotherEra() {
    cy.silent = true;
    bob.era = ERA + 1;

    assertThat(query()).isEqualTo("57P03");
  }

  /** Returns the epoch that a new query gets, or the code of its error. */
  private String query() {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    gateway.confirm(
        Runnable::run,
        new Cluster.Confirmation() {
          @Override
          public void confirmed(Snapshot snapshot) {
            outcome.complete("epoch " + snapshot.epoch());
          }

          @Override
          public void failed(SqlException cause) {
            outcome.complete(cause.state().code());
          }
        });
    simulation.await("the query's outcome", Duration.ofSeconds(30), outcome::isDone);
    return outcome.join();
  }

  /** A coordinator that only answers confirmations, with what the test has set. */
  private final class Witness {
    final NodeId id;
    long committed = 5;
    long told;
    int era = ERA;
    boolean silent;

    Witness(String name) {
      id = new NodeId(name);
      simulation.addNode(id, this::listen).start();
    }

    private void listen(Platform platform) {
      platform
          .network()
          .listen(
              Channel.CONFIRM,
              ToCoordinator.Confirm.class,
              Runnable::run,
              (from, request) -> {
                if (!silent) {
                  told = Math.max(told, request.knowledge().epoch());
                  platform
                      .network()
                      .send(
                          from,
                          Channel.CONFIRMED,
                          new ToGateway.Confirmed(
                              request.round(), era, Math.max(told, committed), 0, 0, update()));
                }
              });
    }

    private ToGateway.Update update() {
      Placement none = Placement.NONE;
      Placement first =
          new Placement(
              1,
              1,
              none.base(),
              none.lineage(),
              none.members(),
              none.addresses(),
              none.redundancy(),
              none.shards(),
              none.grid());
      CommittedEpoch epoch =
          new CommittedEpoch(
              new Stamp(1, committed),
              0,
              0,
              0,
              Catalog.EMPTY.version(),
              Collections.emptySortedMap(),
              Collections.emptySortedMap(),
              List.of());
      return new ToGateway.Update(
          epoch, List.of(), Catalog.EMPTY, List.of(PlacementChange.between(none, first)));
    }
  }
}
