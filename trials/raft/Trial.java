import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.BooleanSupplier;

/**
 * Puts three real processes through failovers and wrong disks.
 *
 * <p>Arguments: the node's class, a scratch folder, a base port, and "stock" or "rule".
 */
public class Trial {
  static final int PAUSE_MILLIS = 50;
  private static final Map<Long, Long> SENT_NANOS = new ConcurrentHashMap<>();

  static byte[] record() {
    return ByteBuffer.allocate(3000).putLong(ThreadLocalRandom.current().nextLong()).array();
  }

  static byte[] ownRecord() {
    byte[] record = record();
    SENT_NANOS.put(ByteBuffer.wrap(record).getLong(), System.nanoTime());
    return record;
  }

  static void applied(long id) {
    Long sent = SENT_NANOS.remove(id);
    System.out.println(id + " " + (sent == null ? -1 : (System.nanoTime() - sent) / 1000));
  }

  private record Node(Process process, Set<Long> applied) {}

  private static String[] args;
  private static final Node[] nodes = new Node[3];
  private static final List<Long> committed = new CopyOnWriteArrayList<>();
  private static final List<Long> latencies = new CopyOnWriteArrayList<>();
  private static volatile int leader = -1;

  public static void main(String[] arguments) throws Exception {
    args = arguments;
    try {
      create();
      Thread.sleep(10_000);
      latencies.clear();
      Thread.sleep(15_000);
      print("commit, microseconds", latencies);
      System.out.println("leader's threads: " + Path.of("/proc/" + nodes[leader].process.pid() + "/task").toFile().list().length);
      failovers();
      wrongFollower(false);
      wrongFollower(true);
      for (int round = 0; round < 3; round++) {
        oldDiskAndStaleVoter();
      }
    } finally {
      killAll();
    }
  }

  private static void failovers() throws Exception {
    List<Long> gaps = new ArrayList<>();
    List<Long> returns = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      int victim = leader;
      long start = System.nanoTime();
      kill(victim);
      gaps.add(await(() -> leader != victim) < 0 ? -1 : (System.nanoTime() - start) / 1_000_000);
      returns.add(rejoin(victim));
      Thread.sleep(1500 + ThreadLocalRandom.current().nextInt(100));
    }
    print("SIGKILL of the leader to the next commit, ms", gaps);
    print("process start to caught up, ms", returns);
  }

  private static void wrongFollower(boolean empty) throws Exception {
    create();
    int follower = (leader + 1) % 3;
    run("cp", "-r", folder(follower), folder(9));
    Thread.sleep(2000);
    kill(follower);
    run("rm", "-r", folder(follower));
    run("mv", folder(9), empty ? folder(8) : folder(follower));
    System.out.println((empty ? "empty" : "old") + " follower caught up after ms (-1: not in 15 s): " + rejoin(follower));
  }

  private static void oldDiskAndStaleVoter() throws Exception {
    create();
    int first = leader;
    int stale = (first + 1) % 3;
    int forgetful = (first + 2) % 3;
    run("cp", "-r", folder(forgetful), folder(9));
    kill(stale);
    Thread.sleep(2000);
    killAll();
    List<Long> before = List.copyOf(committed);
    run("rm", "-r", folder(forgetful));
    run("mv", folder(9), folder(forgetful));
    start(stale, args[3]);
    start(forgetful, args[3]);
    boolean without = await(() -> leader >= 0) >= 0;
    start(first, args[3]);
    boolean with = await(() -> leader >= 0) >= 0;
    System.out.println("power cut, one old disk, one voter behind: commits without the third " + without + ", with it " + with
        + (with ? ", records lost " + before.stream().filter(id -> !nodes[leader].applied.contains(id)).count() : ""));
  }

  private static void create() throws Exception {
    killAll();
    run("rm", "-rf", args[1]);
    committed.clear();
    for (int node = 0; node < 3; node++) {
      start(node, "create");
    }
    await(() -> committed.size() > 20);
  }

  private static long rejoin(int node) throws Exception {
    start(node, args[3]);
    long last = committed.getLast();
    return await(() -> nodes[node].applied.contains(last));
  }

  private static void start(int number, String mode) throws Exception {
    Process process = new ProcessBuilder(System.getProperty("java.home") + "/bin/java", "-Xmx512m", "-cp",
        System.getProperty("java.class.path"), args[0], "" + number, folder(number), args[2], mode)
        .redirectError(ProcessBuilder.Redirect.appendTo(Path.of(args[1] + ".err").toFile())).start();
    Node node = new Node(process, ConcurrentHashMap.newKeySet());
    nodes[number] = node;
    Thread.ofPlatform().daemon().start(() -> process.inputReader().lines().forEach(line -> {
      String[] fields = line.split(" ");
      node.applied.add(Long.parseLong(fields[0]));
      if (!fields[1].equals("-1")) {
        latencies.add(Long.parseLong(fields[1]));
        committed.add(Long.parseLong(fields[0]));
        leader = number;
      }
    }));
  }

  private static void kill(int node) throws Exception {
    if (nodes[node] != null) {
      nodes[node].process.toHandle().destroyForcibly();
      nodes[node].process.waitFor();
    }
  }

  private static void killAll() throws Exception {
    for (int node = 0; node < 3; node++) {
      kill(node);
    }
    Thread.sleep(100);
    leader = -1;
  }

  private static long await(BooleanSupplier condition) throws Exception {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > 15e9) {
        return -1;
      }
      Thread.sleep(1);
    }
    return (System.nanoTime() - start) / 1_000_000;
  }

  private static String folder(int node) {
    return args[1] + "/" + node;
  }

  private static void run(String... command) throws Exception {
    new ProcessBuilder(command).inheritIO().start().waitFor();
  }

  private static void print(String what, List<Long> values) {
    List<Long> sorted = values.stream().sorted().toList();
    System.out.printf("%s: n %d, min %d, median %d, max %d%n", what, sorted.size(), sorted.getFirst(), sorted.get(sorted.size() / 2), sorted.getLast());
  }
}
