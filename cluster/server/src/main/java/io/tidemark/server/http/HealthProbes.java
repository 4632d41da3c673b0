package io.tidemark.server.http;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.router.Cluster;
import io.tidemark.runtime.system.SystemPlatform;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Says whether a node is alive, and whether all its roles do their work. */
record HealthProbes(SystemPlatform platform, @Nullable Cluster cluster) {
  private static final String STUCK = "a role does not respond";
  private static final String CUT_OFF = "the gateway cannot confirm an epoch with the coordinators";
  private static final int HEALTH_SECONDS = 10;
  private static final int READINESS_SECONDS = 1;

  /** Depends on no other node, since a restart would not mend those. */
  HttpReply health() {
    return obstacles(platform.probe(), HEALTH_SECONDS).contains(STUCK)
        ? HttpReply.text(HTTP_UNAVAILABLE, STUCK)
        : HttpReply.text(HTTP_OK, "alive");
  }

  HttpReply readiness() {
    String obstacles = obstacles();
    return obstacles.isEmpty()
        ? HttpReply.text(HTTP_OK, "ready")
        : HttpReply.text(HTTP_UNAVAILABLE, obstacles);
  }

  /** Returns a line for each role that is kept from its work. */
  String obstacles() {
    List<CompletableFuture<String>> answers = new ArrayList<>(platform.probe());
    if (cluster != null) {
      answers.add(
          cluster
              .confirmed(Runnable::run)
              .orTimeout(READINESS_SECONDS, SECONDS)
              .handle((_, failure) -> failure == null ? cluster.slowness() : CUT_OFF));
    }
    return obstacles(answers, 2 * READINESS_SECONDS);
  }

  private static String obstacles(List<CompletableFuture<String>> answers, int seconds) {
    answers.forEach(answer -> answer.completeOnTimeout(STUCK, seconds, SECONDS));
    return answers.stream()
        .map(CompletableFuture::join)
        .filter(obstacle -> !obstacle.isEmpty())
        .collect(Collectors.joining("\n"));
  }
}
