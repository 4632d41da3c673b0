package io.tidemark.systemtests.format;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.testkit.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Holds all {@link Stored} types to the checked-in schema, and to bytes that each release wrote.
 * {@code -Dschema} records additions. {@code -Dsamples=VERSION} adds this build's bytes.
 */
class StoredFormatTest {
  private static final Path FOLDER = Commands.home().resolve("testing/system-tests/stored-format");
  private static final Path SCHEMA = FOLDER.resolve("schema.txt");
  private static final SortedMap<String, Class<?>> FORMATS = new TreeMap<>();

  @BeforeAll
  static void findFormats() throws IOException {
    new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.tidemark")
            .stream()
            .filter(type -> type.isAnnotatedWith(Stored.class))
            .forEach(type ->
                FORMATS.put(type.getAnnotationOfType(Stored.class).value(), type.reflect()));
    if (System.getProperty("schema") != null && recorded().missingFrom(current()).isEmpty()) {
      Files.writeString(SCHEMA, current().text());
    }
    if (System.getProperty("samples") != null) {
      List<String> lines = new ArrayList<>();
      Samples samples = new Samples();
      FORMATS.forEach((name, type) ->
          samples
              .of(type)
              .forEach(
                  value -> lines.add(name + " " + HexFormat.of().formatHex(Codec.encode(value)))));
      Files.write(FOLDER.resolve(System.getProperty("samples") + ".samples"), lines);
    }
  }

  @Test
  void nothingStoredHasBeenRemovedRenamedOrRetyped() throws IOException {
    assertThat(recorded().missingFrom(current()))
        .as("stored data needs these; keep their names with @JsonProperty or @JsonTypeName")
        .isEmpty();
  }

  @Test
  void everyAdditionIsRecorded() throws IOException {
    assertThat(current().missingFrom(recorded()))
        .as("if these are meant to be stored, run this test with -Dschema")
        .isEmpty();
  }

  @Test
  void onlyWhatIsEncodedCountsAsAChange() {
    SchemaFile old =
        SchemaFile.parse("formats\n  log: a.A\na.A\n  x: List<a.B>\na.B\n  y: int\n  =Z\n");

    assertThat(old.missingFrom(SchemaFile.parse(old.text().replace("a.B", "b.C")))).isEmpty();
    assertThat(old.missingFrom(SchemaFile.parse(old.text().replace("y:", "w:"))))
        .containsExactly("a.B y: int");
    assertThat(old.missingFrom(SchemaFile.parse(old.text().replace(": int", ": long"))))
        .containsExactly("a.B y: int");
    assertThat(old.missingFrom(SchemaFile.parse(old.text().replace("=Z", "=Y"))))
        .containsExactly("a.B =Z");
  }

  @Test
  void aTypeMayTakeThePlaceOfOneThatItStillReads() {
    SchemaFile old = SchemaFile.parse("formats\n  log: a.A\na.A\n  x: List<a.B>\na.B\n  y: int\n");
    String next = old.text().replace("List<a.B>", "a.C") + "a.C\n  ~formerly: List<a.B>\n";

    assertThat(old.missingFrom(SchemaFile.parse(next))).isEmpty();
    assertThat(old.missingFrom(SchemaFile.parse(next.replace("y: int", "y: long"))))
        .containsExactly("a.B y: int");
    assertThat(old.missingFrom(SchemaFile.parse(next.replace("List<a.B>", "a.B"))))
        .containsExactly("a.A x: List<a.B>");
    assertThat(SchemaFile.parse(next).missingFrom(SchemaFile.parse(next.replace("~formerly", "z"))))
        .containsExactly("a.C ~formerly: List<a.B>");
  }

  static List<Path> releases() throws IOException {
    try (Stream<Path> files = Files.list(FOLDER)) {
      return files.filter(file -> file.toString().endsWith(".samples")).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void releasedBytesAreWrittenBackTheSameButForNewFields(Path samples) throws IOException {
    for (String line : Files.readAllLines(samples)) {
      String[] words = line.split(" ", -1);
      byte[] expected = HexFormat.of().parseHex(words[1]);

      byte[] written = Codec.encode(Codec.decode(expected, requireNonNull(FORMATS.get(words[0]))));

      JsonNode old = CBORMapper.shared().readTree(expected);
      JsonNode now = CBORMapper.shared().readTree(written);
      if (now.equals(old)) {
        assertThat(written).isEqualTo(expected);
      }
      assertThat(asBefore(now, old)).isEqualTo(old);
    }
  }

  /** Leaves out new fields, and gives the three kinds of value with a new shape their old one. */
  private static JsonNode asBefore(JsonNode now, JsonNode old) {
    if (now instanceof ObjectNode object) {
      if (old.isString() && now.has("owner")) {
        return now.path("name");
      }
      if (old.isArray() && now.has("@type")) {
        return now.has("key") ? now.get("key") : object.arrayNode();
      }
      if (old instanceof ObjectNode error && old.has("example") && now.has("@type")) {
        // A status has only the fields of its kind, which StoredCatalogTest checks.
        error.retain(Stream.concat(Stream.of("view"), now.propertyNames().stream()).toList());
      }
      object
          .retain(old.propertyNames())
          .properties()
          .forEach(field -> field.setValue(asBefore(field.getValue(), old.path(field.getKey()))));
    } else if (now instanceof ArrayNode array) {
      for (int i = 0; i < array.size(); i++) {
        array.set(i, asBefore(array.get(i), old.path(i)));
      }
    }
    return now;
  }

  private static SchemaFile current() {
    return SchemaFile.of(FORMATS);
  }

  private static SchemaFile recorded() throws IOException {
    return SchemaFile.parse(Files.readString(SCHEMA));
  }
}
