package io.tidemark.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.faults.Network.Link;
import io.tidemark.testkit.faults.Network.Obstacle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class NetworkTest {
  @Test
  void holdsOneDirectionAndDeliversItLate() throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    int advertised = FreePorts.range(1);
    try (Network network = new Network(() -> List.of(0L, ProcessHandle.current().pid()));
        ServerSocket listener = new ServerSocket(0, 1, host)) {
      network.forward(0, advertised, listener.getLocalPort());
      Obstacle obstacle = new Obstacle(new Link(1, 0)::equals, 0);
      network.add(obstacle);
      try (Socket caller = new Socket(host, advertised);
          Socket callee = listener.accept()) {
        caller.getOutputStream().write(1);
        callee.getOutputStream().write(2);
        assertThat(caller.getInputStream().read()).isEqualTo(2);
        callee.setSoTimeout(200);
        assertThatThrownBy(callee.getInputStream()::read)
            .isInstanceOf(SocketTimeoutException.class);

        network.remove(obstacle, false);
        callee.setSoTimeout(0);
        assertThat(callee.getInputStream().read()).isEqualTo(1);
      }
    }
  }

  @Test
  void aPoorLinkKeepsAllBytesInOrderThroughItsHealingAndItsEnd() throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    int advertised = FreePorts.range(1);
    byte[] bytes = new byte[100_000];
    new Random(1).nextBytes(bytes);
    try (Network network = new Network(() -> List.of(0L, ProcessHandle.current().pid()));
        ServerSocket listener = new ServerSocket(0, 1, host)) {
      network.forward(0, advertised, listener.getLocalPort());
      Runnable heal =
          network.impair(_ -> true, new Network.Quality(Duration.ofMillis(50), 0.2, 1_000_000));
      try (Socket caller = new Socket(host, advertised);
          Socket callee = listener.accept()) {
        caller.getOutputStream().write(bytes, 0, 60_000);
        assertThat(callee.getInputStream().read()).isEqualTo(Byte.toUnsignedInt(bytes[0]));
        heal.run();
        caller.getOutputStream().write(bytes, 60_000, 40_000);
        caller.shutdownOutput();

        assertThat(callee.getInputStream().readAllBytes())
            .isEqualTo(Arrays.copyOfRange(bytes, 1, bytes.length));
      }
    }
  }
}
