package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.postgresql.core.BaseConnection;

class ConsoleCancelTest {
  private boolean started;
  private boolean ended;

  @Test
  void aStatementThatStartsJustAfterItsCancelStillEnds() {
    Console.cancel(
        (BaseConnection)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BaseConnection.class},
                (_, method, _) -> {
                  if (method.getName().equals("cancelQuery")) {
                    ended = started;
                    started = true;
                  }
                  return ended;
                }));

    assertThat(ended).isTrue();
  }
}
