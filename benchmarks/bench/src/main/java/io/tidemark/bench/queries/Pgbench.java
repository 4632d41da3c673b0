package io.tidemark.bench.queries;

import io.tidemark.bench.wire.Gateway;
import io.tidemark.runtime.Cpus;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs pgbench against a server that has certain CPUs to itself.
 *
 * @param account the name of both the user and the database
 * @param cpus their numbers, with commas between
 */
record Pgbench(List<Gateway> addresses, String account, String cpus) {
  private static final Pattern RATE = Pattern.compile("tps = ([0-9.]+)");
  private static final int THREADS = 3;

  /** Queries a second, and the CPUs that they kept busy. */
  record Rate(double perSecond, double cores) {
    double perCoreSecond() {
      return perSecond / cores;
    }
  }

  /** Spreads the clients over the addresses. Each sends its next query once it has an answer. */
  Rate run(Path script, String protocol, int clients, int seconds) throws IOException {
    double busyBefore = busySeconds();
    long startNanos = System.nanoTime();
    int used = Math.min(clients, addresses.size());
    List<CompletableFuture<Double>> rates =
        IntStream.range(0, used)
            .mapToObj(i ->
                start(
                    addresses.get(i),
                    script,
                    protocol,
                    (clients + i) / used,
                    THREADS / used,
                    seconds))
            .toList();
    double perSecond = rates.stream().mapToDouble(CompletableFuture::join).sum();
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    return new Rate(perSecond, (busySeconds() - busyBefore) / elapsedSeconds);
  }

  private CompletableFuture<Double> start(
      Gateway address, Path script, String protocol, int clients, int threads, int seconds) {
    String[] command = {
      PostgresServer.program("pgbench"),
      "--no-vacuum",
      "--host=" + address.host(),
      "--port=" + address.port(),
      "--username=" + account,
      "--file=" + script,
      "--protocol=" + protocol,
      "--client=" + clients,
      "--jobs=" + Math.clamp(threads, 1, clients),
      "--time=" + seconds,
      account
    };
    return CompletableFuture.supplyAsync(
        () -> rateIn(Commands.run(command).checkedOutput()), Thread::startVirtualThread);
  }

  private static double rateIn(String output) {
    Matcher rate = RATE.matcher(output);
    if (!rate.find()) {
      throw new IllegalStateException("pgbench gave no rate:\n" + output);
    }
    return Double.parseDouble(rate.group(1));
  }

  /** Counts by CPU rather than by process, so that the kernel's work is the server's too. */
  private double busySeconds() throws IOException {
    return Cpus.times(Stream.of(cpus.split(",", -1)).map(Integer::valueOf).toList()).busyNanos()
        / 1e9;
  }
}
