package io.tidemark.testkit.faults;

import io.tidemark.testkit.faults.Network.Link;
import io.tidemark.testkit.faults.Network.Quality;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Predicate;

/** The ways in which a machine half works. */
public enum GrayFault {
  /** The node is stopped for 0.3 to 0.7 s in every 1 to 2 s. */
  STUTTER(Part.CPU),
  /** It is stopped for 0.7 s in every second. */
  HARD_STUTTER(Part.CPU),
  /** It is stopped for 75 ms in every 100, as under a quota. */
  QUARTER_CPU(Part.CPU),
  /** It is stopped for 2 to 4 s in every 6 to 8 s. */
  FLAP(Part.CPU),
  /** Its fsyncs hang for 0.2 to 2 s, with 1 to 4 s between. */
  FSYNC_STALLS(Part.DISK),
  /** Each takes 0.6 s longer. */
  SLOW_FSYNC(Part.DISK),
  /** One link takes 0.2 s each way. */
  SLOW_LINK(Part.LINK),
  SLOW_LINKS(Part.ALL_LINKS),
  /** One link loses 5% of what is sent, which comes again after 0.2 s or more. */
  LOSSY_LINK(Part.LINK),
  LOSSY_LINKS(Part.ALL_LINKS),
  /** Each connection on one link carries only so many bytes a second. */
  NARROW_LINK(Part.LINK),
  NARROW_LINKS(Part.ALL_LINKS),
  /** One link carries nothing. */
  CUT_LINK(Part.LINK);

  private enum Part {
    CPU,
    DISK,
    LINK,
    ALL_LINKS
  }

  /** A cluster's nodes, by their numbers. */
  public interface Machines {
    long pid(int node);

    String name(int node);

    /** Is called only for a fault that {@link #hitsDisk}. */
    Agents agents();

    /** Is called only for a fault that {@link #hitsLinks}. */
    Network network();
  }

  /**
   * Where a fault falls, and how.
   *
   * @param other the far end of a single link
   * @param narrowBytes what a narrow connection carries in a second
   */
  public record Aim(int node, int other, long narrowBytes, long seed) {}

  private final Part part;

  GrayFault(Part part) {
    this.part = part;
  }

  public boolean hitsDisk() {
    return part == Part.DISK;
  }

  public boolean hitsLinks() {
    return hitsOneLink() || part == Part.ALL_LINKS;
  }

  public boolean hitsOneLink() {
    return part == Part.LINK;
  }

  /** Begins the fault, and returns what ends it. */
  public Runnable begin(Machines machines, Aim aim) {
    return switch (this) {
      case STUTTER -> stop(machines, aim, new Rhythm(300, 700, 700, 1300));
      case HARD_STUTTER -> stop(machines, aim, new Rhythm(700, 700, 300, 300));
      case QUARTER_CPU -> stop(machines, aim, new Rhythm(75, 75, 25, 25));
      case FLAP -> stop(machines, aim, new Rhythm(2000, 4000, 4000, 4000));
      case FSYNC_STALLS ->
          new Rhythm(200, 2000, 1000, 4000).play(dials(machines, aim)::hang, aim.seed());
      case SLOW_FSYNC -> {
        NodeDials dials = dials(machines, aim);
        dials.slowEachSync(Duration.ofMillis(600));
        yield () -> dials.slowEachSync(Duration.ZERO);
      }
      case SLOW_LINK, SLOW_LINKS ->
          machines.network().impair(links(aim), new Quality(Duration.ofMillis(200), 0, 0));
      case LOSSY_LINK, LOSSY_LINKS ->
          machines.network().impair(links(aim), new Quality(Duration.ZERO, 0.05, 0));
      case NARROW_LINK, NARROW_LINKS ->
          machines.network().impair(links(aim), new Quality(Duration.ZERO, 0, aim.narrowBytes()));
      case CUT_LINK -> {
        Network.Obstacle cut = new Network.Obstacle(links(aim), 0);
        machines.network().add(cut);
        yield () -> machines.network().remove(cut, false);
      }
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static Runnable stop(Machines machines, Aim aim, Rhythm rhythm) {
    Brake brake = new Brake(machines.pid(aim.node()));
    Runnable end = rhythm.play(brake::hold, aim.seed());
    return () -> {
      end.run();
      brake.release();
    };
  }

  /** Refuses a node that syncs by means that the agent misses, as the fault would do nothing. */
  private static NodeDials dials(Machines machines, Aim aim) {
    String name = machines.name(aim.node());
    NodeDials dials = machines.agents().dials(name);
    if (dials.syncs() == 0) {
      throw new IllegalStateException("the agent has seen no fsync of " + name);
    }
    return dials;
  }

  private Predicate<Link> links(Aim aim) {
    return link ->
        link.from() != link.to()
            && link.touches(aim.node())
            && (part == Part.ALL_LINKS || link.touches(aim.other()));
  }
}
