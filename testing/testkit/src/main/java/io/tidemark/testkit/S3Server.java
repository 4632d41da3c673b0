package io.tidemark.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A MinIO server on this machine, with one bucket. */
public final class S3Server implements AutoCloseable {
  /** Where {@code bin/tidemark test} installs it. */
  public static final Path PROGRAM =
      Path.of(System.getProperty("user.home"), ".cache/tidemark/s3/bin/minio");

  public static final String BUCKET = "backups";
  public static final String SECRET = "a-secret-of-the-bucket";
  private static final String KEY = "tests";
  private static final String REGION = "us-east-1";

  private final Process process;
  private final int port;

  public S3Server(Path dir) throws IOException, InterruptedException {
    port = FreePorts.range(1);
    Files.createDirectories(dir.resolve("data").resolve(BUCKET));
    ProcessBuilder call =
        new ProcessBuilder(
            PROGRAM.toString(),
            "server",
            "--address=127.0.0.1:" + port,
            "--certs-dir=" + dir.resolve("certs"),
            dir.resolve("data").toString());
    call.environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off"));
    Path log = dir.resolve("log");
    process = call.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    while (!Files.readString(log).contains("API: ")) {
      if (process.waitFor(100, TimeUnit.MILLISECONDS)) {
        throw new IllegalStateException("MinIO has ended: " + Files.readString(log));
      }
    }
  }

  public int port() {
    return port;
  }

  /** Returns the options of {@code CREATE BACKUP} but the URL, for the server or a proxy of it. */
  public static String options(String address) {
    return "endpoint = 'http://%s', region = '%s', access_key_id = '%s', secret_access_key = '%s'"
        .formatted(address, REGION, KEY, SECRET);
  }

  /** Returns the variables for a restore. */
  public Map<String, String> environment() {
    return Map.of(
        "AWS_ENDPOINT_URL",
        "http://127.0.0.1:" + port,
        "AWS_ENDPOINT_URL_S3",
        "",
        "AWS_REGION",
        REGION,
        "AWS_ACCESS_KEY_ID",
        KEY,
        "AWS_SECRET_ACCESS_KEY",
        SECRET,
        "AWS_SESSION_TOKEN",
        "",
        "AWS_EC2_METADATA_DISABLED",
        "true");
  }

  @Override
  public void close() {
    var _ = process.destroyForcibly().onExit().join();
  }
}
