package io.tidemark.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A role's loop that reads its own sockets must be as fair as any other. */
@Tag("timed")
@Timeout(60)
class ReadingLoopTest {
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final SystemPlatform sender;
  private final SystemPlatform receiver;
  private final Loop loop;

  ReadingLoopTest(@TempDir Path folder) throws InterruptedException {
    sender = open(folder, "ann");
    receiver = open(folder, "bob");
    loop = receiver.newLoop("worker", Channel.WORKER);
    receiver.network().listen(Channel.WORKER, String.class, loop, (_, text) -> events.add(text));
    sender.network().introduce(receiver.network().self(), receiver.address());
    send("connected");
    assertThat(events.take()).isEqualTo("connected");
  }

  @AfterEach
  void close() {
    sender.close();
    receiver.close();
  }

  @Test
  void aTimeoutDoesNotPassTheMessageThatAvertsIt() throws InterruptedException {
    CompletableFuture<Void> released = new CompletableFuture<>();
    loop.execute(() -> {
      loop.schedule(Duration.ofMillis(900), () -> events.add("timeout"));
      events.add("busy");
      released.join();
    });
    assertThat(events.take()).isEqualTo("busy");
    send("answer");
    Thread.sleep(1000);
    released.complete(null);

    assertThat(events.take()).isEqualTo("answer");
  }

  @Test
  void aQueueThatNeverEmptiesShutsOutNoMessage() throws InterruptedException {
    loop.execute(() -> {
      send("message");
      work(500);
    });

    assertThat(events.take()).isEqualTo("message");
  }

  @Test
  void aQueueThatNeverEmptiesShutsOutNoTimer() throws InterruptedException {
    loop.execute(() -> {
      loop.schedule(Duration.ofMillis(1), () -> events.add("heartbeat"));
      work(500);
    });

    assertThat(events.take()).isEqualTo("heartbeat");
  }

  @Test
  void aTaskThatThrowsHaltsTheNode() throws InterruptedException {
    loop.execute(() -> {
      throw new InvariantViolation("broken");
    });

    assertThat(events.take()).isEqualTo("halted: broken");
  }

  @Test
  void aLongQueueShutsOutNoSocket() throws InterruptedException {
    receiver
        .network()
        .listen(Channel.RAFT, String.class, Runnable::run, (_, text) -> events.add(text));
    Loop reader = receiver.newLoop("coordinator", Channel.RAFT);
    Runnable message = () -> sender.network().send(receiver.network().self(), Channel.RAFT, "read");
    message.run();
    assertThat(events.take()).isEqualTo("read");

    reader.execute(() -> {
      reader.execute(message);
      for (int i = 0; i < 1000; i++) {
        reader.execute(() -> LockSupport.parkNanos(Duration.ofMillis(1).toNanos()));
      }
      reader.execute(() -> events.add("done"));
    });

    assertThat(events.take()).isEqualTo("read");
  }

  /** Only a loop that got no CPU, or a node that was slow to connect, earns another attempt. */
  @Test
  void aLoopThatComputesForLongLosesNoMessage(@TempDir Path folder) throws InterruptedException {
    AtomicBoolean wasHeldUp = new AtomicBoolean();
    for (int n = 0; !isHeardByAComputingLoop(folder, "cyd" + n, wasHeldUp); n++) {
      assertThat(n).as("attempts that failed").isLessThan(4);
      assertThat(wasHeldUp.getAndSet(false)).as("the attempt was held up").isTrue();
    }
  }

  /** Returns whether a new node has learnt that the loop is busy, and its message has come. */
  private boolean isHeardByAComputingLoop(Path folder, String name, AtomicBoolean wasHeldUp)
      throws InterruptedException {
    try (SystemPlatform newcomer = open(folder, name)) {
      NodeId bob = receiver.network().self();
      newcomer.network().introduce(bob, receiver.address());
      CompletableFuture<Void> released = new CompletableFuture<>();
      long beganNanos = System.nanoTime();
      occupy(() -> {
        long lastNanos = beganNanos;
        for (boolean isOver = false; !isOver; ) {
          isOver = released.isDone();
          long nanos = System.nanoTime();
          if (nanos - lastNanos > 300_000_000) {
            wasHeldUp.set(true);
          }
          lastNanos = nanos;
        }
      });

      newcomer.network().send(bob, Channel.WORKER, name);
      Thread.sleep(2500);
      boolean wasBusy = newcomer.network().isBusy(bob, Channel.WORKER);
      for (int looks = 0; !wasBusy && !wasHeldUp.get() && looks < 20; looks++) {
        Thread.sleep(100);
        wasHeldUp.compareAndSet(false, newcomer.network().isBusy(bob, Channel.WORKER));
      }
      released.complete(null);

      Set<String> heard = new HashSet<>();
      while (!heard.contains("after " + name)) {
        newcomer.network().send(bob, Channel.WORKER, "after " + name);
        Thread.sleep(20);
        events.drainTo(heard);
      }
      assertThat(heard).noneMatch(event -> event.startsWith("halted"));
      return wasBusy && heard.contains(name);
    }
  }

  @Test
  void aLoopWithALongQueueOfShortTasksIsBusy() throws InterruptedException {
    CompletableFuture<Void> released = new CompletableFuture<>();
    for (int i = 0; i < 10_000; i++) {
      loop.execute(() -> {
        long startNanos = System.nanoTime();
        while (!released.isDone() && System.nanoTime() - startNanos < 5_000_000) {
          Thread.onSpinWait();
        }
      });
    }
    // A pause of this process outdates one answer.
    boolean wasBusy = false;
    for (int tries = 0; !wasBusy && tries < 3; tries++) {
      wasBusy = seemsBusy();
    }
    released.complete(null);
    assertThat(wasBusy).isTrue();
  }

  @Test
  void aLoopThatIsIdleOrHangsIsNotBusy() throws InterruptedException {
    assertThat(seemsBusy()).isFalse();

    CompletableFuture<Void> released = new CompletableFuture<>();
    CompletableFuture<Thread> thread = CompletableFuture.supplyAsync(Thread::currentThread, loop);
    occupy(released::join);
    while (thread.join().getState() != Thread.State.WAITING) {
      Thread.sleep(10);
    }
    boolean wasBusy = seemsBusy();
    released.complete(null);

    assertThat(wasBusy).isFalse();
  }

  /** Asks for longer than an answer holds, and returns the last result. */
  private boolean seemsBusy() throws InterruptedException {
    boolean busy = false;
    for (int i = 0; i < 20; i++) {
      Thread.sleep(100);
      busy = sender.network().isBusy(receiver.network().self(), Channel.WORKER);
    }
    return busy;
  }

  private void occupy(Runnable task) throws InterruptedException {
    CountDownLatch begun = new CountDownLatch(1);
    loop.execute(() -> {
      begun.countDown();
      task.run();
    });
    begun.await();
  }

  private void work(int steps) {
    LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    loop.execute(steps == 0 ? () -> events.add("done") : () -> work(steps - 1));
  }

  private void send(String text) {
    sender.network().send(receiver.network().self(), Channel.WORKER, text);
  }

  private SystemPlatform open(Path folder, String name) {
    return new SystemPlatform(
        new SystemPlatform.Settings(
            new NodeId(name), "blue", "127.0.0.1:0", "127.0.0.1:0", folder.resolve(name)),
        failure -> events.add("halted: " + failure.getMessage()));
  }
}
