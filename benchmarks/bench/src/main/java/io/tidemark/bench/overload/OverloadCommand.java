package io.tidemark.bench.overload;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.check.Target;
import io.tidemark.bench.marrowgate.MainJob;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Schedule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of the overload scenarios, and what each is made of. */
@Command(
    name = "overload",
    description =
        "Runs the main job under one kind of overload, checks its answers, judges its targets and plots it.",
    footer = {
      "The trouble starts 10 s after the warm-up. --seconds is raised to what the scenario needs.",
      "With --gateways, killing and slowing nodes is left to you.",
      "Exits with 1 if an answer was wrong or the run could not be completed, and with 3 if a target was missed."
    },
    sortOptions = false)
public final class OverloadCommand implements Callable<Integer> {
  private static final int CALM_SECONDS = 10;
  private static final int AFTERMATH_SECONDS = 60;
  private static final int FLOOD_SECONDS = 300;
  private static final int MANY_KEYS = 50_000;
  private static final int TARGET_MISSED = 3;
  private static final long REGULAR_COMMIT_MILLIS = 1000;
  private static final long TROUBLED_COMMIT_MILLIS = 5000;

  @Parameters(
      paramLabel = "SCENARIO",
      description =
          "replay, hot-key, hot-shard, slow-node, spike, pause, restart, all-at-once, flood, pins, reprocess or soak.")
  private String name = "";

  @Option(names = "--plot", paramLabel = "FILE", description = "Default: SCENARIO.svg.")
  private @Nullable Path plot;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Writes the plot's figures as CSV.")
  private @Nullable Path timelineFile;

  @Option(
      names = "--replay",
      paramLabel = "EVENTS",
      description = "replay: the backlog. reprocess: the orders of history. Default: 200000000.")
  private long backlog = 200_000_000;

  @Option(
      names = "--slow-disk",
      paramLabel = "COMMAND",
      description =
          "all-at-once: a shell command that slows the disk of process $NODE_PID until it gets SIGTERM. Default: no disk is slow.")
  private @Nullable String slowDisk;

  @Option(
      names = "--best",
      paramLabel = "RATE",
      description = "flood: the best rate that the cluster sustains. Default: half of --rate.")
  private @Nullable Long best;

  @Option(
      names = "--hold",
      paramLabel = "SECONDS",
      description = "pins: how long each is held. Default: 660.")
  private int holdSeconds = 660;

  @Option(
      names = "--kills",
      split = ",",
      paramLabel = "KILL",
      description =
          "reprocess: two or more of ${COMPLETION-CANDIDATES}, one for each replacement. Default: all but NONE.")
  private List<Reprocess.Kill> kills =
      List.copyOf(EnumSet.complementOf(EnumSet.of(Reprocess.Kill.NONE)));

  @Option(
      names = "--round",
      paramLabel = "SECONDS",
      description = "reprocess: the time from one replacement to the next. Default: 90.")
  private int roundSeconds = 90;

  @Mixin private MainJob job = new MainJob();

  /** Judges a run whose troubles began at an instant. */
  private interface Judge {
    List<Target> judge(Timeline timeline, long startMillis);
  }

  private record Script(long seconds, Judge judge, List<Trouble> troubles) {}

  @Override
  public Integer call() throws Exception {
    job.require(
        job.rate() > 0 && backlog > 0 && holdSeconds > 0,
        "--rate, --replay and --hold must be positive");
    Path file = plot == null ? Path.of(name + ".svg") : plot;
    job.require(
        Files.isWritable(requireNonNull(file.toAbsolutePath().getParent())),
        "cannot write " + file);
    Script script = script();
    job.lastAtLeast(Math.toIntExact(CALM_SECONDS + script.seconds));
    Monitor monitor =
        new Monitor(script.troubles, Duration.ofSeconds(job.warmupSeconds() + CALM_SECONDS));
    boolean right = job.run(monitor) && monitor.failures().isEmpty();
    Timeline timeline = monitor.timeline();
    Files.writeString(
        file,
        Plot.of(
            name + " at " + job.rate() + " events a second", timeline, monitor.troubleMillis()));
    if (timelineFile != null) {
      Files.write(timelineFile, timeline.csv());
    }
    List<Target> targets = new ArrayList<>(script.judge.judge(timeline, monitor.troubleMillis()));
    targets.addAll(monitor.judgeNodes());
    System.out.printf("%nTargets of %s, which is plotted in %s%n", name, file);
    targets.forEach(target -> System.out.println(target.line()));
    monitor.failures().forEach(failure -> System.out.println("FAILED  " + failure));
    if (!right) {
      return 1;
    }
    return targets.stream().allMatch(Target::met) ? 0 : TARGET_MISSED;
  }

  private Script script() {
    Script script =
        switch (name) {
          case "replay" -> replay();
          case "hot-key" -> lasting(hotItems(1));
          case "hot-shard" -> lasting(hotItems(MANY_KEYS));
          case "slow-node" -> lasting(Slowdown.QUARTER_SPEED);
          case "spike" -> spike();
          case "pause" -> standstill(false);
          case "restart" -> standstill(true);
          case "all-at-once" -> allAtOnce();
          case "flood" -> flood();
          case "pins" -> pins();
          case "reprocess" -> reprocess();
          case "soak" -> soak();
          default -> null;
        };
    job.require(script != null, "there is no scenario " + name);
    return requireNonNull(script);
  }

  private Trouble hotItems(int count) {
    job.require(!job.usesGenerator(), "hot items need Kafka");
    return new HotItems(count, job.shards());
  }

  private Script replay() {
    int pauseSeconds = Math.toIntExact(Math.ceilDiv(backlog, job.rate()));
    Replay replay = new Replay(Duration.ofSeconds(pauseSeconds));
    return new Script(
        pauseSeconds + backlog / Replay.TARGET_EVENTS_PER_SECOND + AFTERMATH_SECONDS,
        (timeline, _) -> replay.judge(timeline, job.rate()),
        List.of(replay));
  }

  private static Script lasting(Trouble trouble) {
    return new Script(
        AFTERMATH_SECONDS + 30,
        (timeline, start) -> List.of(timeline.isFreshAgain(start)),
        List.of(trouble));
  }

  private Script spike() {
    Spike spike = new Spike(job.isBeside(), Spike.LENGTH);
    return new Script(
        Spike.LENGTH.toSeconds() + AFTERMATH_SECONDS,
        (timeline, start) -> {
          long end = start + Spike.LENGTH.toMillis();
          Timeline during = timeline.between(start, end);
          List<Target> targets = new ArrayList<>(spike.judge(during));
          targets.addAll(List.of(timeline.isFreshAgain(end), timeline.refusalsEnd(end)));
          if (job.hasServingNodes()) {
            targets.add(
                during.staysAsFreshAs(timeline.between(start - 1000L * CALM_SECONDS, start)));
          }
          return targets;
        },
        List.of(spike));
  }

  private Script standstill(boolean restarts) {
    job.require(job.isLocal(), name + " cannot reach the nodes of a cluster named by --gateways");
    Standstill standstill = new Standstill(restarts);
    return new Script(
        Standstill.LENGTH.toSeconds() + AFTERMATH_SECONDS,
        (timeline, _) -> standstill.judge(timeline),
        List.of(standstill));
  }

  private Script allAtOnce() {
    List<Trouble> troubles =
        new ArrayList<>(List.of(new Spike(job.isBeside(), Spike.LENGTH), hotItems(MANY_KEYS)));
    if (slowDisk != null) {
      troubles.add(new Slowdown(slowDisk));
    }
    return new Script(
        Spike.LENGTH.toSeconds() + AFTERMATH_SECONDS,
        (timeline, start) ->
            List.of(
                timeline.after(start).commitsEvery(TROUBLED_COMMIT_MILLIS),
                timeline.isFreshAgain(start + Spike.LENGTH.toMillis())),
        troubles);
  }

  private Script flood() {
    job.useGenerator();
    long least = (best == null ? job.rate() / 2 : best) * 9 / 10;
    return new Script(
        FLOOD_SECONDS,
        (timeline, start) ->
            List.of(
                Target.atLeast(
                    "throughput", timeline.after(start).eventsPerSecond(), least, "events/s"),
                timeline.after(start).commitsEvery(REGULAR_COMMIT_MILLIS)),
        List.of());
  }

  private Script reprocess() {
    job.require(
        kills.size() > 1 && roundSeconds > 0, "give two or more --kills, and a positive --round");
    long dueMillis = new Schedule(0, job.rate(), 1).dueMillis(EventStream.ORDERS, 0, backlog);
    job.warmUpAtLeast(Math.toIntExact(dueMillis / 1000));
    Reprocess reprocess = new Reprocess(kills, Duration.ofSeconds(roundSeconds));
    return new Script(
        (long) kills.size() * roundSeconds,
        (timeline, _) -> reprocess.judge(timeline),
        List.of(reprocess));
  }

  private Script soak() {
    job.require(job.isLocal(), "soak cannot reach the nodes of a cluster named by --gateways");
    Duration length = Duration.ofSeconds(job.seconds() - CALM_SECONDS);
    job.require(
        length.compareTo(Soak.SHORTEST) >= 0, "soak needs more --seconds; an hour is usual");
    Soak soak = new Soak(length, job.seed());
    return new Script(length.toSeconds(), soak::judge, List.of(soak));
  }

  private Script pins() {
    Pins pins = new Pins(Duration.ofSeconds(holdSeconds));
    return new Script(
        pins.length().toSeconds(), (timeline, _) -> pins.judge(timeline), List.of(pins));
  }
}
