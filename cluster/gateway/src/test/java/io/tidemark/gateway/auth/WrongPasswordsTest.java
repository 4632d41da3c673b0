package io.tidemark.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class WrongPasswordsTest {
  private static final InetAddress HERE = InetAddress.ofLiteral("10.0.0.1");

  private long nanos;
  private final WrongPasswords wrong = new WrongPasswords(() -> nanos);

  private Duration guess(InetAddress address, String user) {
    return wrong.judge(address, user, WrongPasswordsTest::refuse).delay();
  }

  private Duration logIn(InetAddress address, String user) {
    return wrong.judge(address, user, () -> "welcome").delay();
  }

  private static String refuse() {
    throw new SqlException(SqlState.INVALID_PASSWORD, "wrong");
  }

  @Test
  void guessesWaitInLineWithoutDelayingOtherUsersOrAddresses() {
    for (int i = 0; i < 30; i++) {
      assertThat(logIn(HERE, "ada")).isEqualTo(WrongPasswords.DELAY.multipliedBy(i));
      assertThat(guess(HERE, "ada")).isEqualTo(WrongPasswords.DELAY.multipliedBy(i));
    }

    assertThat(logIn(HERE, "bob")).isZero();
    assertThat(logIn(InetAddress.ofLiteral("10.0.0.2"), "ada")).isZero();
    nanos += WrongPasswords.DELAY.multipliedBy(30).toNanos();
    assertThat(logIn(HERE, "ada")).isZero();
  }

  @Test
  void guessDuringTheCheckOfAnotherGetsTheNextPlace() throws Exception {
    FutureTask<Duration> second = new FutureTask<>(() -> guess(HERE, "ada"));
    Supplier<String> overtaken =
        () -> {
          Thread other = Thread.ofPlatform().start(second);
          while (other.getState() == Thread.State.RUNNABLE) {
            Thread.onSpinWait();
          }
          return refuse();
        };

    assertThat(wrong.judge(HERE, "ada", overtaken).delay()).isZero();
    assertThat(second.get()).isEqualTo(WrongPasswords.DELAY);
  }
}
