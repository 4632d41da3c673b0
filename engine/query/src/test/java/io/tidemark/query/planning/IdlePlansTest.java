package io.tidemark.query.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.query.operator.Spares;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class IdlePlansTest {
  @Test
  void aCachedPlanKeepsNoBuffersFromTheCollector() {
    Spares<byte[]> spares = new Spares<>(() -> new byte[1 << 20]);
    byte[] buffers = spares.take();
    spares.giveBack(buffers);
    assertThat(spares.take()).isSameAs(buffers);
    spares.giveBack(buffers);

    WeakReference<byte[]> idle = new WeakReference<>(buffers);
    buffers = null;
    System.gc();

    assertThat(idle.get() == null).isTrue();
    assertThat(spares.take()).hasSize(1 << 20);
  }
}
