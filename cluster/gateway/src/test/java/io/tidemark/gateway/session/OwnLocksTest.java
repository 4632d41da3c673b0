package io.tidemark.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tidemark.router.AdvisoryLock;
import io.tidemark.router.Cluster;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OwnLocksTest implements AdvisoryLock {
  private boolean isLost;

  /** A gateway that wakes from a pause may repeat a write before it has ended the session. */
  @Test
  void aWriteIsCancelledAsSoonAsItsLockIsLost() {
    OwnLocks locks =
        new OwnLocks(
            Reflection.newProxy(
                Cluster.class, (_, _, _) -> CompletableFuture.completedFuture(Optional.of(this))));
    var _ = locks.request(1, 1, Duration.ZERO);
    locks.use(1, false);
    CompletableFuture<Boolean> cancel = locks.newCancel();
    locks.unlockAll();
    assertThat(cancel.isDone()).isFalse();

    isLost = true;

    assertThat(cancel.isDone()).isTrue();
  }

  @Override
  public long key() {
    return 1;
  }

  @Override
  public boolean isLost() {
    return isLost;
  }

  @Override
  public void keepThrough(CompletableFuture<?> change) {}

  @Override
  public void release() {}
}
