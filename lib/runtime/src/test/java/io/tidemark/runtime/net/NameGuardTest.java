package io.tidemark.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.runtime.Channel;
import io.tidemark.types.NodeId;
import org.junit.jupiter.api.Test;

class NameGuardTest {
  private final NameGuard guard = new NameGuard();

  @Test
  void aNameStaysWithItsHolderForAsLongAsThatSpeaks() {
    EmbeddedChannel holder = greet(1);

    for (int i = 0; i < 3; i++) {
      assertThat(isHeard(holder)).isTrue();
      tick(NameGuard.SILENT_TICKS - 1);
      assertRefused(2);
    }
  }

  @Test
  void aSilentHolderLosesItsNameForGood() {
    EmbeddedChannel holder = greet(1);
    isHeard(holder);
    tick(NameGuard.SILENT_TICKS);

    EmbeddedChannel successor = greet(2);
    assertThat(isHeard(successor)).isTrue();
    assertThat(holder.isOpen()).isFalse();
    successor.finish();

    assertRefused(1);
    assertThat(isHeard(greet(3))).isTrue();
  }

  @Test
  void ofTwoThatGreetTogetherOnlyTheFirstToSpeakIsHeard() {
    EmbeddedChannel first = greet(1);
    EmbeddedChannel second = greet(2);

    assertThat(isHeard(second)).isTrue();
    assertThat(isHeard(first)).isFalse();
  }

  @Test
  void aLateHelloFromAnEndedProcessDisplacesNobody() {
    EmbeddedChannel holder = greet(2);
    isHeard(holder);
    holder.finish();

    greet(1).finish();

    assertThat(isHeard(greet(2))).isTrue();
  }

  private void assertRefused(long run) {
    assertThatThrownBy(() -> greet(run)).hasMessageContaining("has that name");
  }

  private static boolean isHeard(EmbeddedChannel socket) {
    socket.inboundMessages().clear();
    return socket.writeInbound("a heartbeat");
  }

  private void tick(int times) {
    for (int i = 0; i < times; i++) {
      guard.tick();
    }
  }

  private EmbeddedChannel greet(long run) {
    var socket = new EmbeddedChannel();
    guard.admit(
        new Hello(
            "1",
            "shop",
            Creation.UNKNOWN,
            false,
            new NodeId("c"),
            run,
            new Address("c", 1),
            new NodeId("a"),
            Channel.RAFT),
        socket);
    return socket;
  }
}
