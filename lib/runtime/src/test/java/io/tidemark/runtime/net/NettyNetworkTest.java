package io.tidemark.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.message.MessageCodec;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.NodeId;
import io.tidemark.types.NodeMemory;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyNetworkTest {
  record Note(int number, List<byte[]> payloads) {
    Note(int number) {
      this(number, List.of());
    }
  }

  private static final NodeId ANN = new NodeId("ann");
  private static final NodeId BOB = new NodeId("bob");
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);

  private final List<NettyNetwork> networks = new ArrayList<>();
  private final NettyNetwork ann = start(ANN, ANY_PORT);
  private final NettyNetwork bob = start(BOB, ANY_PORT);

  @AfterEach
  void close() {
    networks.forEach(NettyNetwork::close);
  }

  @Test
  void aNodeThatConnectsCanBeAnswered() throws Exception {
    var answers = inbox(ann, Channel.RESPONSE);
    bob.listen(
        Channel.REQUEST,
        Note.class,
        Runnable::run,
        (from, note) -> bob.send(from, Channel.RESPONSE, new Note(note.number() + 1)));
    ann.introduce(BOB, bob.address().toString());

    ann.send(BOB, Channel.REQUEST, new Note(1));

    assertThat(answers.take().number()).isEqualTo(2);
  }

  @Test
  void aMessageToItselfIsHandedOverAsItIs() throws Exception {
    var inbox = inbox(ann, Channel.DATA);
    var note = new Note(1);

    ann.send(ANN, Channel.DATA, note);

    assertThat(inbox.take()).isSameAs(note);
  }

  @Test
  void aBurstOfMixedSizesArrivesWholeAndInOrder() throws Exception {
    var inbox = inbox(bob, Channel.DATA);
    ann.introduce(BOB, bob.address().toString());
    var random = new Random(1);
    List<Note> sent = new ArrayList<>();
    for (int number = 0; number < 400; number++) {
      List<byte[]> payloads = new ArrayList<>();
      for (int count = random.nextInt(3); count > 0; count--) {
        payloads.add(new byte[random.nextInt(1 << random.nextInt(23))]);
        random.nextBytes(payloads.getLast());
      }
      sent.add(new Note(number, payloads));
    }

    sent.forEach(note -> ann.send(BOB, Channel.DATA, note));

    for (Note note : sent) {
      assertThat(Arrays.equals(Codec.encode(inbox.take()), Codec.encode(note))).isTrue();
    }
  }

  @Test
  void sendersOnManyThreadsKeepTheirOrderThroughAFullSocket() throws Exception {
    int senders = 4;
    int notesEach = 1500;
    var inbox = new LinkedBlockingQueue<Note>();
    var permits = new Semaphore(1);
    bob.listen(
        Channel.REQUEST,
        Note.class,
        Runnable::run,
        (_, note) -> {
          permits.acquireUninterruptibly();
          inbox.add(new Note(note.number()));
        });
    ann.introduce(BOB, bob.address().toString());
    ann.send(BOB, Channel.REQUEST, new Note(-1));
    inbox.take();
    List<byte[]> payload = List.of(new byte[9001]);
    IntConsumer sendFrom =
        first ->
            IntStream.range(first, first + notesEach)
                .forEach(number -> ann.send(BOB, Channel.REQUEST, new Note(number, payload)));

    sendFrom.accept(0);
    permits.release(senders * notesEach);
    IntStream.range(1, senders).parallel().forEach(sender -> sendFrom.accept(sender * notesEach));

    int[] received = new int[senders];
    for (int count = 0; count < senders * notesEach; count++) {
      int number = inbox.take().number();
      assertThat(number % notesEach).isEqualTo(received[number / notesEach]++);
    }
  }

  @Test
  void controlMessagesPassABlockedDataChannel() throws Exception {
    var blocked = new CountDownLatch(1);
    var release = new Semaphore(0);
    bob.listen(
        Channel.DATA,
        Note.class,
        Runnable::run,
        (_, _) -> {
          blocked.countDown();
          release.acquireUninterruptibly();
        });
    var control = inbox(bob, Channel.RAFT);
    ann.introduce(BOB, bob.address().toString());
    ann.send(BOB, Channel.DATA, new Note(1));
    ann.send(BOB, Channel.DATA, new Note(2, List.of(new byte[30 << 20])));
    blocked.await();

    ann.send(BOB, Channel.RAFT, new Note(3));

    assertThat(control.take().number()).isEqualTo(3);
    release.release(10);
  }

  @Test
  void findsAPeerThatRestartedOrMoved() throws Exception {
    ann.introduce(BOB, bob.address().toString());
    sendUntilReceived(bob);

    bob.close();
    NettyNetwork restarted = start(BOB, bob.address());
    sendUntilReceived(restarted);

    NettyNetwork moved = start(BOB, ANY_PORT);
    ann.introduce(BOB, moved.address().toString());
    sendUntilReceived(moved);
  }

  @Test
  void keepsAPeerDespiteAnOutdatedAddress() throws Exception {
    Address outdated = bob.address();
    NettyNetwork moved = start(BOB, ANY_PORT);
    bob.close();

    ann.introduce(BOB, moved.address().toString());
    ann.introduce(BOB, outdated.toString());

    sendUntilReceived(moved);
  }

  @Test
  void givesUpAConnectionThatFallsSilent() throws Exception {
    try (var silent = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      ann.introduce(BOB, new Address("127.0.0.1", silent.getLocalPort()).toString());
      ann.send(BOB, Channel.RAFT, new Note(1));

      try (Socket socket = silent.accept()) {
        socket.getOutputStream().write(ByteBufUtil.getBytes(Hello.answer("")));

        assertThat(socket.getInputStream().readAllBytes())
            .endsWith(MessageCodec.encode(new Note(1)));
      }
    }
  }

  @Test
  void aMessageOutlastsAnAttemptToConnectThatGetsNoAnswer() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    // A port answers no further attempt while its queue of connections is full.
    try (var full = new ServerSocket(0, 1, loopback);
        var _ = new Socket(loopback, full.getLocalPort());
        var _ = new Socket(loopback, full.getLocalPort())) {
      ann.introduce(BOB, "127.0.0.1:" + full.getLocalPort());
      var inbox = inbox(bob, Channel.DATA);
      ann.send(BOB, Channel.DATA, new Note(7));
      while (!ann.isUnreachable(BOB, Channel.DATA)) {
        Thread.sleep(10);
      }
      ann.introduce(BOB, bob.address().toString());
      assertThat(inbox.take().number()).isEqualTo(7);
    }
  }

  @Test
  void refusesOtherClustersOtherAddresseesAndOtherVersions() throws Exception {
    byte[] newerVersion = hello("test", BOB);
    newerVersion[9] = 4;

    assertThat(answerTo(hello("test", BOB))).isEmpty();
    assertThat(answerTo(hello("other", BOB)))
        .isEqualTo("this node belongs to cluster test, not other");
    assertThat(answerTo(hello("test", new NodeId("cy")))).isEqualTo("this node is bob, not cy");
    assertThat(answerTo(newerVersion)).isEqualTo("this node speaks protocol version 3, not 4");
    assertThat(
            answerTo(
                ByteBufUtil.getBytes(
                    new Hello(
                            "1.b",
                            "test",
                            Creation.UNKNOWN,
                            false,
                            ANN,
                            1,
                            ann.address(),
                            BOB,
                            Channel.DATA)
                        .toFrame())))
        .startsWith("bob has protocol version 1.a and ann has 1.b");
    assertThat(answerTo(new byte[] {0, 0})).isEqualTo("this port serves only Tidemark's nodes");
  }

  @Test
  void aSecondProcessWithARunningNodesNameIsRefused() throws Exception {
    ann.introduce(BOB, bob.address().toString());
    sendUntilReceived(bob);
    var twin =
        new Hello(
            "1.a",
            "test",
            Creation.UNKNOWN,
            false,
            ANN,
            2,
            new Address("127.0.0.1", 1),
            BOB,
            Channel.DATA);

    assertThat(answerTo(ByteBufUtil.getBytes(twin.toFrame())))
        .contains("another at %s has that name".formatted(ann.address()));

    var inbox = inbox(ann, Channel.DATA);
    bob.send(ANN, Channel.DATA, new Note(1));
    assertThat(inbox.take().number()).isEqualTo(1);
  }

  @Test
  void dropsMessagesBeyondTheBound() {
    var outbox = new SendQueue(1000, new MemoryPool(1 << 30), () -> 0);

    assertThat(outbox.offer(new MessageFrame(new Note(1, List.of(new byte[5000]))))).isTrue();
    assertThat(outbox.offer(new MessageFrame(new Note(2)))).isFalse();
    outbox.clear();
    assertThat(outbox.offer(new MessageFrame(new Note(3)))).isTrue();
  }

  @Test
  void namesABadAddressOrATakenPort() {
    assertThatThrownBy(() -> ann.introduce(BOB, "nowhere")).hasMessageContaining("host:port");
    assertThatThrownBy(() -> start(BOB, bob.address()))
        .hasMessageStartingWith("cannot listen on " + bob.address());
  }

  private NettyNetwork start(NodeId node, Address address) {
    networks.add(
        new NettyNetwork(
            "1.a",
            "test",
            new CreationGuard(Creation.UNKNOWN, _ -> {}),
            node,
            address,
            address,
            null,
            NodeMemory.ofProcess(true).messages()));
    return networks.getLast();
  }

  private static BlockingQueue<Note> inbox(Network network, Channel channel) {
    var inbox = new LinkedBlockingQueue<Note>();
    network.listen(channel, Note.class, Runnable::run, (_, note) -> inbox.add(note));
    return inbox;
  }

  private void sendUntilReceived(Network receiver) throws InterruptedException {
    var inbox = inbox(receiver, Channel.RAFT);
    do {
      ann.send(BOB, Channel.RAFT, new Note(1));
    } while (inbox.poll(20, TimeUnit.MILLISECONDS) == null);
  }

  private byte[] hello(String clusterId, NodeId to) {
    return ByteBufUtil.getBytes(
        new Hello(
                "1.a", clusterId, Creation.UNKNOWN, false, ANN, 1, ann.address(), to, Channel.DATA)
            .toFrame());
  }

  private String answerTo(byte[] hello) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), bob.address().port())) {
      socket.getOutputStream().write(hello);
      return new DataInputStream(socket.getInputStream()).readUTF();
    }
  }
}
