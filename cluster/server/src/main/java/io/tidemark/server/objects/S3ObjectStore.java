package io.tidemark.server.objects;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.SecretOptions;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import java.io.ByteArrayInputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The objects under a prefix of an S3 bucket. It uses the options' keys, and looks for no others.
 */
final class S3ObjectStore implements ObjectStore {
  private static final Duration SILENCE = Duration.ofSeconds(10);
  private static final Duration LONGEST_CALL = Duration.ofMinutes(1);
  private static final int EXISTS = 412;
  private static final int PAST_THE_END = 416;
  private static final int TOO_MANY_REQUESTS = 429;
  private static final int NOT_IMPLEMENTED = 501;
  private static final int SLOW_DOWN = 503;
  private static final Set<Integer> BUSY = Set.of(408, 409, TOO_MANY_REQUESTS);

  /** R2 takes one write of a name a second. The client's own retries may all come sooner. */
  private static final Duration BETWEEN_WRITES = Duration.ofSeconds(1);

  /** In each, the client itself tries a few times. */
  private static final int WRITE_ROUNDS = 3;

  /** The metadata that tells which call has made an object. */
  private static final String MAKER = "tidemark-call";

  /** A client that is given none starts threads of its own, which only closing it would end. */
  private static final ScheduledThreadPoolExecutor TIMEOUTS =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("s3-timeouts").daemon().factory());

  /** By their options but for the URL, so that all prefixes of a server share one. */
  private static final Cache<Map<String, String>, S3Client> CLIENTS =
      Caffeine.newBuilder().weakValues().build();

  static {
    TIMEOUTS.setRemoveOnCancelPolicy(true);
  }

  private final String bucket;
  private final String prefix;
  private final List<String> secrets;

  /** Making it takes most of a second, so that waits for the first call, which may block. */
  private final Supplier<S3Client> client;

  /** What the server has answered with 501, as directory buckets do, and is no longer sent. */
  private final Set<Extra> lacking = ConcurrentHashMap.newKeySet();

  /** The parts of requests that a backup can do without. */
  private enum Extra {
    CONTENT_MD5,
    START_AFTER
  }

  S3ObjectStore(String bucketAndPrefix, BackupDefinition backup) {
    String[] parts = (bucketAndPrefix + "/").split("/", 2);
    bucket = parts[0];
    prefix = parts[1];
    secrets = backup.secrets();
    Map<String, String> access = new TreeMap<>(backup.options());
    access.remove(BackupDefinition.URL);
    client = Suppliers.memoize(() -> CLIENTS.get(access, _ -> clientFor(backup)));
  }

  private static S3Client clientFor(BackupDefinition backup) {
    Map<String, String> options = backup.options();
    SecretOptions.missingFrom(options)
        .ifPresent(reason -> {
          throw new ObjectStoreFailure(reason, false);
        });
    String id = requireNonNull(options.get(BackupDefinition.ACCESS_KEY_ID));
    String secret = requireNonNull(options.get(BackupDefinition.SECRET_ACCESS_KEY));
    String token = options.get(BackupDefinition.SESSION_TOKEN);
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(backup.region()))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    token == null
                        ? AwsBasicCredentials.create(id, secret)
                        : AwsSessionCredentials.create(id, secret, token)))
            .defaultsMode(DefaultsMode.STANDARD)
            // A backup has checksums of its own, and many servers lack the newer ones of S3.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder().connectionTimeout(SILENCE).socketTimeout(SILENCE))
            .overrideConfiguration(settings ->
                settings
                    .apiCallTimeout(LONGEST_CALL)
                    .scheduledExecutorService(TIMEOUTS)
                    .defaultProfileFile(ProfileFile.aggregator().build()));
    String endpoint = options.get(BackupDefinition.ENDPOINT);
    return (endpoint == null
            ? builder
            : builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true))
        .build();
  }

  @Override
  public boolean create(String name, byte[] contents) {
    // A bucket with Object Lock takes nothing without a checksum.
    String md5 = Md5Utils.md5AsBase64(contents);
    String maker = UUID.randomUUID().toString();
    return call(
        "write",
        name,
        s3 -> {
          try {
            var _ =
                with(
                    Extra.CONTENT_MD5,
                    md5,
                    sum -> patiently(() -> put(s3, name, contents, sum, maker)));
            return true;
          } catch (S3Exception e) {
            if (e.statusCode() != EXISTS) {
              throw e;
            }
            // The client sends a request again if its reply is lost.
            return maker.equals(makerOf(s3, name));
          }
        });
  }

  private @Nullable String makerOf(S3Client s3, String name) {
    try {
      return s3.headObject(head -> head.bucket(bucket).key(prefix + name)).metadata().get(MAKER);
    } catch (NoSuchKeyException _) {
      return null;
    }
  }

  private static PutObjectResponse patiently(Supplier<PutObjectResponse> put) {
    for (int round = 1; ; round++) {
      try {
        return put.get();
      } catch (S3Exception e) {
        if (round == WRITE_ROUNDS
            || (e.statusCode() != TOO_MANY_REQUESTS && e.statusCode() != SLOW_DOWN)) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(BETWEEN_WRITES);
      }
    }
  }

  private PutObjectResponse put(
      S3Client s3, String name, byte[] contents, @Nullable String md5, String maker) {
    return s3.putObject(
        put ->
            put.bucket(bucket)
                .key(prefix + name)
                .ifNoneMatch("*")
                .contentMD5(md5)
                .metadata(Map.of(MAKER, maker)),
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(contents), contents.length, "application/octet-stream"));
  }

  @Override
  public byte[] read(String name) {
    return get(name, null);
  }

  @Override
  public byte[] read(String name, int offset, int length) {
    return get(name, "bytes=" + offset + "-" + (offset + length - 1));
  }

  @Override
  public byte[] readEnd(String name, int length) {
    return get(name, "bytes=-" + length);
  }

  @Override
  public byte[] read(Version object, long offset, int length) {
    ResponseBytes<GetObjectResponse> part =
        call(
            "read",
            object.name(),
            s3 -> {
              try {
                return s3.getObjectAsBytes(get ->
                    get.bucket(bucket)
                        .key(prefix + object.name())
                        .range("bytes=" + offset + "-" + (offset + length - 1)));
              } catch (S3Exception e) {
                if (e.statusCode() != PAST_THE_END) {
                  throw e;
                }
                throw ObjectStoreFailure.changed(
                    urlOf(object), "size is less", "" + object.bytes());
              }
            });
    String version = versionOf(part.response().eTag());
    if (!version.equals(object.version())) {
      throw ObjectStoreFailure.changed(urlOf(object), "ETag is " + version, object.version());
    }
    return part.asByteArrayUnsafe();
  }

  private String urlOf(Version object) {
    return "s3://%s/%s%s".formatted(bucket, prefix, object.name());
  }

  private static String versionOf(@Nullable String eTag) {
    return String.valueOf(eTag).replace("\"", "");
  }

  @Override
  public void walk(String name, Consumer<Version> visitor) {
    walk(name, visitor, _ -> {});
  }

  @Override
  public void walk(String name, Consumer<Version> visitor, Consumer<String> folders) {
    var _ =
        call(
            "list",
            name,
            s3 -> {
              for (S3Object object :
                  s3.listObjectsV2Paginator(list ->
                          list.bucket(bucket).prefix(prefix + name).encodingType(EncodingType.URL))
                      .contents()) {
                String found = object.key().substring(prefix.length());
                if (!name.isEmpty() && !(found + "/").startsWith(name + "/")) {
                  continue;
                }
                // Consoles and Hadoop make an object of a folder's own name.
                if (object.key().endsWith("/")) {
                  folders.accept(found);
                } else {
                  visitor.accept(new Version(found, object.size(), versionOf(object.eTag())));
                }
              }
              return true;
            });
  }

  private byte[] get(String name, @Nullable String range) {
    return call(
        "read",
        name,
        s3 -> {
          try {
            return s3.getObjectAsBytes(get -> get.bucket(bucket).key(prefix + name).range(range))
                .asByteArrayUnsafe();
          } catch (S3Exception e) {
            if (e.statusCode() != PAST_THE_END) {
              throw e;
            }
            return new byte[0];
          }
        });
  }

  /** Directory buckets and some servers do not sort their listings, and so are listed whole. */
  @Override
  public List<Listed> listWithTimes(String folder, String after, int limit) {
    Comparator<Listed> byName = Comparator.comparing(Listed::name);
    List<Listed> first = listAsSent(folder, after, limit);
    return Comparators.isInOrder(first, byName)
        ? first
        : listAsSent(folder, after, Integer.MAX_VALUE).stream()
            .sorted(byName)
            .limit(limit)
            .toList();
  }

  private List<Listed> listAsSent(String folder, String after, int limit) {
    String start = prefix + folder + "/";
    return call(
        "list",
        folder,
        s3 ->
            with(
                Extra.START_AFTER,
                after.isEmpty() ? null : start + after,
                from ->
                    s3
                        .listObjectsV2Paginator(list ->
                            list.bucket(bucket)
                                .prefix(start)
                                .delimiter("/")
                                .startAfter(from)
                                .encodingType(EncodingType.URL))
                        .contents()
                        .stream()
                        .map(object -> listed(object, start))
                        // A server may ignore where it is to start.
                        .filter(each -> each.name().compareTo(after) > 0)
                        .limit(limit)
                        .toList()));
  }

  private static Listed listed(S3Object object, String start) {
    return new Listed(
        object.key().substring(start.length()),
        object.lastModified() == null ? 0 : object.lastModified().toEpochMilli());
  }

  @Override
  public void delete(String name) {
    var _ =
        call(
            "delete",
            name,
            s3 -> s3.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
  }

  /** Makes a request with an extra's value, or with null if the server lacks that extra. */
  private <T> T with(Extra extra, @Nullable String value, Function<@Nullable String, T> request) {
    if (value != null && !lacking.contains(extra)) {
      try {
        return request.apply(value);
      } catch (S3Exception e) {
        if (e.statusCode() != NOT_IMPLEMENTED) {
          throw e;
        }
        lacking.add(extra);
      }
    }
    return request.apply(null);
  }

  private <T> T call(String verb, String name, Function<S3Client, T> request) {
    try {
      return request.apply(client.get());
    } catch (SdkException | UncheckedIOException | IllegalArgumentException e) {
      // The HTTP client quotes a header that it cannot send, and a server may quote any.
      String cause =
          secrets.stream()
              .reduce(
                  String.valueOf(e.getMessage()), (text, secret) -> text.replace(secret, "***"));
      String message = "cannot %s s3://%s/%s%s: %s".formatted(verb, bucket, prefix, name, cause);
      // A missing bucket has the same status, and so has a proxy that knows no way to the server.
      if (e instanceof NoSuchKeyException) {
        throw ObjectStoreFailure.gone(message);
      }
      boolean isRefusal =
          e instanceof S3Exception answer
              && (answer.statusCode() < 500 || answer.statusCode() == NOT_IMPLEMENTED)
              && !BUSY.contains(answer.statusCode());
      throw new ObjectStoreFailure(message, !isRefusal);
    }
  }
}
