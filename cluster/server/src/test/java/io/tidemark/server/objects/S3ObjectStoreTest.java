package io.tidemark.server.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Its server lists names in no order, and always from the beginning. */
class S3ObjectStoreTest {
  private static final String MAKER = "x-amz-meta-tidemark-call";

  private final HttpServer server;
  private volatile List<String> keys = List.of("d", "b", "c", "a");
  private final List<String> checksums = new CopyOnWriteArrayList<>();

  /** The headers and parameters that the server answers with 501. */
  private final List<String> lacking = new CopyOnWriteArrayList<>();

  /** Whether it refuses the next write, and all of the client's own retries of that. */
  private volatile boolean isNameBusy;

  private volatile int busyStatus = 429;

  private volatile String refusedCall = "";

  /** The metadata of the objects under {@code once/}, whose first write gets no good answer. */
  private final Map<String, String> makers = new ConcurrentHashMap<>();

  S3ObjectStoreTest() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void listingsAreSortedAndBeginWhereTheyShould() {
    assertThat(store("token").list("f", "", 2)).containsExactly("a", "b");
    assertThat(store("token").list("f", "b", 9)).containsExactly("c", "d");
  }

  @Test
  void objectsAreSentWithAChecksum() {
    assertThat(store("token").create("f/a", "abc".getBytes(UTF_8))).isTrue();

    assertThat(checksums).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
  }

  @Test
  void aDirectoryBucketIsWrittenAndListedWithoutWhatItLacks() {
    lacking.addAll(List.of("Content-md5", "start-after"));
    ObjectStore store = store("token");

    assertThat(store.create("f/a", "abc".getBytes(UTF_8))).isTrue();
    assertThat(store.list("f", "a", 2)).containsExactly("b", "c");
  }

  @Test
  void aServerThatLacksWhatABackupNeedsHasRefusedForGood() {
    lacking.add("If-none-match");

    assertThatThrownBy(() -> store("token").create("f/a", "abc".getBytes(UTF_8)))
        .isInstanceOfSatisfying(
            ObjectStoreFailure.class, failure -> assertThat(failure.isPassing()).isFalse());
  }

  @Test
  void aNameThatWasJustWrittenIsTriedAgainLater() {
    isNameBusy = true;

    assertThat(store("token").create("f/a", "abc".getBytes(UTF_8))).isTrue();
  }

  @Test
  void soIsAWriteToAServerThatAsksToSlowDown() {
    isNameBusy = true;
    busyStatus = 503;

    assertThat(store("token").create("f/a", "abc".getBytes(UTF_8))).isTrue();
  }

  @Test
  void aTokenThatCannotBeSentIsNotShown() {
    assertThatThrownBy(() -> store("upper\nlower").read("f/a"))
        .isInstanceOf(ObjectStoreFailure.class)
        .hasMessageNotContainingAny("upper", "lower");
  }

  @Test
  void onlyAMissingKeyIsAnObjectThatHasGone() {
    for (String code : List.of("NoSuchKey", "NoSuchBucket", "NotFound")) {
      assertThatThrownBy(() -> store("token").read("missing/" + code))
          .isInstanceOfSatisfying(
              ObjectStoreFailure.class,
              failure -> assertThat(failure.isLoss()).isEqualTo(code.equals("NoSuchKey")));
    }
  }

  @Test
  void aWriteWhoseAnswerIsLostIsNotTakenForAnothers() {
    assertThat(store("token").create("once/_SUCCESS", new byte[0])).isTrue();
    assertThat(store("token").create("once/_SUCCESS", new byte[0])).isFalse();
  }

  @Test
  void theMarksOfFoldersAreNamedApartFromTheObjects() {
    List<String> objects = new ArrayList<>();
    List<String> folders = new ArrayList<>();
    keys = List.of("_temporary/0/", "a");
    store("token").walk("", object -> objects.add(object.name()), folders::add);

    assertThat(objects).containsExactly("f/a");
    assertThat(folders).containsExactly("f/_temporary/0/");
  }

  @Test
  void furtherPrefixesAndKeysTakeNoThreads() {
    var _ = store("token").list("f", "", 1);
    int before = Thread.getAllStackTraces().size();
    for (int i = 0; i < 50; i++) {
      assertThat(store("token" + i % 25, "p" + i).create("f/a", new byte[1])).isTrue();
    }

    assertThat(Thread.getAllStackTraces().size()).isLessThan(before + 20);
  }

  private ObjectStore store(String token) {
    return store(token, "p");
  }

  private ObjectStore store(String token, String prefix) {
    return ObjectStores.of(
        Map.of(
            "url",
            "s3://bucket/" + prefix,
            "endpoint",
            "http://127.0.0.1:" + server.getAddress().getPort(),
            "access_key_id",
            "id",
            "secret_access_key",
            "secret",
            "session_token",
            token));
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String request = exchange.getRequestURI() + " " + exchange.getRequestHeaders().keySet();
      if (lacking.stream().anyMatch(request::contains)) {
        exchange.sendResponseHeaders(501, -1);
        return;
      }
      String path = exchange.getRequestURI().getPath();
      if (path.contains("/missing/")) {
        byte[] error =
            "<Error><Code>%s</Code></Error>".formatted(path.replaceAll(".*/", "")).getBytes(UTF_8);
        exchange.sendResponseHeaders(404, error.length);
        exchange.getResponseBody().write(error);
        return;
      }
      if (path.contains("/once/") && exchange.getRequestMethod().equals("HEAD")) {
        exchange.getResponseHeaders().add(MAKER, makers.get(path));
        exchange.sendResponseHeaders(200, -1);
        return;
      } else if (path.contains("/once/")) {
        String maker = String.valueOf(exchange.getRequestHeaders().getFirst(MAKER));
        exchange.sendResponseHeaders(makers.putIfAbsent(path, maker) == null ? 500 : 412, -1);
        return;
      }
      if (exchange.getRequestMethod().equals("PUT")) {
        String call = exchange.getRequestHeaders().getFirst("Amz-sdk-invocation-id");
        if (isNameBusy || call.equals(refusedCall)) {
          isNameBusy = false;
          refusedCall = call;
          exchange.sendResponseHeaders(busyStatus, -1);
          return;
        }
        checksums.addAll(exchange.getRequestHeaders().getOrDefault("Content-md5", List.of()));
        exchange.sendResponseHeaders(200, -1);
        return;
      }
      byte[] listing =
          keys.stream()
              .map("<Contents><Key>p/f/%s</Key><Size>1</Size></Contents>"::formatted)
              .collect(joining("", "<ListBucketResult>", "</ListBucketResult>"))
              .getBytes(UTF_8);
      exchange.sendResponseHeaders(200, listing.length);
      exchange.getResponseBody().write(listing);
    }
  }
}
