package io.tidemark.protocol;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.SecretOptions;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStore.Listed;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.runtime.codec.Codec;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The objects of one backup. Each name starts with the number of a manifest, by which it is
 * collected. Calls block, and throw {@link ObjectStoreFailure}.
 */
public record BackupPrefix(ObjectStore store) {
  /** For how long a lease counts, from when a collector first sees it. */
  public static final Duration LEASE = Duration.ofMinutes(10);

  private static final String MANIFESTS = "manifests";
  private static final String DATA = "data";
  private static final String LEASES = "restores";
  private static final int DIGITS = 12;
  private static final Pattern OWN_NAME =
      Pattern.compile("\\d{12}(\\.manifest|-\\p{XDigit}{16}-\\d+)");

  /** Manifests' names count down from this, so that a listing starts with the newest. */
  private static final long LAST_NUMBER = 999_999_999_999L;

  private static final int PAGE_NAMES = 1000;
  private static final int LONG_PAGE_NAMES = 20_000;

  /**
   * The newest manifest that is intact.
   *
   * @param lastNumber that of the newest of all
   */
  public record Tip(BackupManifest manifest, long lastNumber) {}

  /** Names one of the objects of an upload, which has a random id. */
  public static String dataName(long number, long upload, int part) {
    return DATA + "/" + fileName(number, upload, part);
  }

  /** Names an object by which a restore keeps all from a number on. */
  public static String leaseName(long number, long restore, int renewal) {
    return LEASES + "/" + fileName(number, restore, renewal);
  }

  /**
   * Writes an object whose name nobody else has. If it exists, the client has repeated its request.
   */
  public void put(String name, byte[] contents) {
    var _ = store.create(name, contents);
  }

  /** Stores a catalog without its secrets. */
  public BackupExtent putCatalog(String name, Catalog catalog) {
    byte[] block = BackupBlocks.pack(Codec.encodeCompactly(SecretOptions.leaveOut(catalog)));
    put(name, block);
    return BackupExtent.of(name, block, 0, block.length);
  }

  public Catalog catalog(BackupExtent extent) {
    return Codec.decodeStored(
        extent.blocksIn(store.read(extent.object()), 0).getFirst(), Catalog.class, extent.object());
  }

  /** Writes a manifest, and fails if its number is taken. That fences all other writers. */
  public void append(BackupManifest manifest) {
    if (!create(manifest)) {
      throw new ObjectStoreFailure(
          manifestName(manifest.number()) + " has been written meanwhile", true);
    }
  }

  /** Fails if the store lets an object be created twice, as it then fences nobody. */
  public void requireFencing(long random) {
    // No collector deletes this number meanwhile.
    String name = dataName(LAST_NUMBER, random, 0);
    put(name, new byte[1]);
    boolean overwrites = store.create(name, new byte[1]);
    store.delete(name);
    if (overwrites) {
      throw new ObjectStoreFailure("the store ignores If-None-Match, which a backup needs", false);
    }
  }

  private boolean create(BackupManifest manifest) {
    byte[] block = BackupBlocks.pack(Codec.encode(manifest));
    return store.create(
        manifestName(manifest.number()),
        ByteBuffer.allocate(Integer.BYTES + block.length)
            .putInt(BackupBlocks.checksum(block, 0, block.length))
            .put(block)
            .array());
  }

  /** Fails unless this node sees a manifest, as it would not in a folder that is not shared. */
  public void requireManifest(long number) {
    require(manifestName(number));
  }

  /** Fails unless an object can be read. */
  public void require(String name) {
    var _ = store.read(name, 0, 1);
  }

  public BackupManifest manifest(long number) {
    String name = manifestName(number);
    byte[] bytes = store.read(name);
    if (bytes.length > Integer.BYTES) {
      byte[] plain =
          BackupBlocks.unpack(
                  name,
                  bytes,
                  Integer.BYTES,
                  bytes.length - Integer.BYTES,
                  ByteBuffer.wrap(bytes).getInt())
              .getFirst();
      BackupManifest manifest =
          Codec.decodeStored(plain, BackupManifest.class, BackupManifest.FORMAT, name);
      if (manifest.number() == number) {
        return manifest;
      }
    }
    throw BackupBlocks.damaged(name);
  }

  /** Returns nothing if there is no manifest. */
  public Optional<Tip> tip() {
    List<Long> numbers =
        list(MANIFESTS, "").stream().map(name -> LAST_NUMBER - numberIn(name)).toList();
    if (numbers.isEmpty()) {
      return Optional.empty();
    }
    BackupManifest intact =
        intactWithin(numbers.getLast() + 1, numbers.getFirst())
            .orElseGet(() -> manifest(numbers.getLast()));
    return Optional.of(new Tip(intact, numbers.getFirst()));
  }

  /**
   * Bisects a range for the last intact manifest that passes a test, which all before it pass too.
   */
  public Optional<BackupManifest> lastThat(Predicate<BackupManifest> test, long first, long last) {
    Optional<BackupManifest> best = Optional.empty();
    for (long low = first, high = last; low <= high; ) {
      long middle = (low + high) / 2;
      Optional<BackupManifest> found = intactWithin(low, middle);
      if (found.isPresent() && !test.test(found.get())) {
        high = found.get().number() - 1;
      } else {
        best = found.isPresent() ? found : best;
        low = middle + 1;
      }
    }
    return best;
  }

  /** Returns the last manifest of a range that is neither missing nor damaged. */
  public Optional<BackupManifest> intactWithin(long first, long last) {
    for (long number = last; number >= first; number--) {
      try {
        return Optional.of(manifest(number));
      } catch (ObjectStoreFailure e) {
        if (!e.isLoss()) {
          throw e;
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the restores' leases by their names, each with the first number that it keeps. */
  public SortedMap<String, Long> leases() {
    SortedMap<String, Long> leases = new TreeMap<>();
    list(LEASES, "").forEach(name -> leases.put(LEASES + "/" + name, numberIn(name)));
    return leases;
  }

  /** Returns the names of some objects with numbers below this one, or of none if none are left. */
  public List<String> someBefore(long number) {
    return Stream.concat(
            list(DATA, "").stream()
                .filter(name -> numberIn(name) < number)
                .map(name -> DATA + "/" + name),
            list(MANIFESTS, manifestFile(number)).stream().map(name -> MANIFESTS + "/" + name))
        .toList();
  }

  /** Lists the manifests with numbers in a range, page by page. */
  public Stream<Listed> manifestsWithin(long first, long last) {
    return pages(MANIFESTS, manifestFile(last + 1), PAGE_NAMES)
        .takeWhile(each -> each.name().compareTo(manifestName(first)) <= 0);
  }

  /** Lists the data objects likewise. */
  public Stream<Listed> dataWithin(long first, long last) {
    String end = dataName(last + 1, 0, 0);
    return pages(DATA, fileName(first, 0, 0).substring(0, DIGITS), LONG_PAGE_NAMES)
        .takeWhile(each -> each.name().compareTo(end) < 0);
  }

  private Stream<Listed> pages(String folder, String after, int size) {
    return Stream.iterate(
            store.listWithTimes(folder, after, size),
            page -> !page.isEmpty(),
            page ->
                page.size() < size
                    ? List.of()
                    : store.listWithTimes(folder, page.getLast().name(), size))
        .flatMap(List::stream)
        .filter(each -> OWN_NAME.matcher(each.name()).matches())
        .map(each -> new Listed(folder + "/" + each.name(), each.writtenMillis()));
  }

  /** Returns the number by which a data object is collected. */
  public static long numberOf(String dataName) {
    return numberIn(dataName.substring(DATA.length() + 1));
  }

  private List<String> list(String folder, String after) {
    return store.list(folder, after, PAGE_NAMES).stream()
        .filter(OWN_NAME.asMatchPredicate())
        .toList();
  }

  public static String manifestName(long number) {
    return MANIFESTS + "/" + manifestFile(number);
  }

  private static String manifestFile(long number) {
    return String.format(Locale.ROOT, "%012d.manifest", LAST_NUMBER - number);
  }

  private static String fileName(long number, long id, int part) {
    return String.format(Locale.ROOT, "%012d-%016x-%d", number, id, part);
  }

  private static long numberIn(String file) {
    return Long.parseLong(file.substring(0, DIGITS));
  }
}
