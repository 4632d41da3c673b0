package io.tidemark.coordinator;

import io.tidemark.protocol.KnownHistory;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToCoordinator.Strain;
import io.tidemark.protocol.ToCoordinator.Work;
import io.tidemark.protocol.ToCoordinator.WorkerStatus;
import java.util.List;

/** What an idle worker without replicas reports. */
public final class Statuses {
  private static final Strain AT_EASE = new Strain(0, 0, 1, 0, false);

  private Statuses() {}

  public static WorkerStatus knowing(KnownHistory known, boolean anonymous) {
    return of(1, null, AT_EASE, 0, known, anonymous);
  }

  public static WorkerStatus of(
      long sequence,
      String fault,
      Strain strain,
      long placementVersion,
      KnownHistory known,
      boolean anonymous) {
    return new WorkerStatus(
        1,
        sequence,
        "w:1",
        "m",
        "z",
        fault,
        strain,
        ToCoordinator.Delays.NONE,
        false,
        false,
        placementVersion,
        known,
        anonymous,
        List.of(),
        List.of(),
        List.of(),
        Work.idle(0, List.of()),
        0);
  }
}
