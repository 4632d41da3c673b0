package io.tidemark.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class WrongPasswordsTest {
  private static final InetAddress HERE = InetAddress.ofLiteral("10.0.0.1");

  private long nanos;
  private final WrongPasswords wrong = new WrongPasswords(() -> nanos);

  @Test
  void guessesWaitInLineWithoutDelayingOtherUsersOrAddresses() {
    for (int i = 0; i < 30; i++) {
      assertThat(wrong.waitOf(HERE, "ada")).isEqualTo(WrongPasswords.DELAY.multipliedBy(i));
      wrong.count(HERE, "ada");
    }

    assertThat(wrong.waitOf(HERE, "bob")).isZero();
    assertThat(wrong.waitOf(InetAddress.ofLiteral("10.0.0.2"), "ada")).isZero();
    nanos += WrongPasswords.DELAY.multipliedBy(30).toNanos();
    assertThat(wrong.waitOf(HERE, "ada")).isZero();
  }
}
