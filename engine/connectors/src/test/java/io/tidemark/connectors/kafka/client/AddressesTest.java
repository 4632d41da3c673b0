package io.tidemark.connectors.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class AddressesTest {
  private final Queue<Runnable> lookUps = new ArrayDeque<>();
  private final Addresses addresses = new Addresses(lookUps::add);

  @Test
  void aNameIsUnknownUntilTheBackgroundHasLookedItUp() throws UnknownHostException {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> addresses.resolve("localhost"))
          .isInstanceOf(UnknownHostException.class);
    }
    assertThat(lookUps).hasSize(1);

    lookUps.remove().run();
    assertThat(addresses.resolve("localhost")[0].isLoopbackAddress()).isTrue();
  }

  @Test
  void aLiteralNeedsNoLookUp() throws UnknownHostException {
    assertThat(addresses.resolve("127.0.0.1")).hasSize(1);
    assertThat(lookUps).isEmpty();
  }
}
