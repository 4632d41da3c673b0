package io.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/** The files of a dbt project, whose models lie in the schema shop. */
record DbtProject(Path folder) {
  static DbtProject create(Path folder, int port, String user) throws IOException {
    DbtProject project = new DbtProject(folder);
    project.write(
        "dbt_project.yml",
        """
        name: marrowgate
        profile: shop
        flags: {send_anonymous_usage_stats: false}
        models: {+materialized: materialized_view}
        """);
    project.write(
        "profiles.yml",
        "shop: {target: it, outputs: {it: {type: tidemark, host: 127.0.0.1, port: %d, user: %s, schema: shop, threads: 4}}}"
            .formatted(port, user));
    return project;
  }

  void edit(String model, String old, String replacement) throws IOException {
    String name = "models/" + model + ".sql";
    String text = Files.readString(folder.resolve(name));
    assertThat(text).contains(old);
    write(name, text.replaceFirst(Pattern.quote(old), replacement));
  }

  void write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), text);
  }

  Commands.Result dbt(String... arguments) {
    ProcessBuilder call =
        new ProcessBuilder(
            PostgresTools.INSTALLED.resolve("dbt/bin/dbt").toString(), "--no-use-colors");
    call.command().addAll(List.of(arguments));
    call.environment().put("PYTHONPATH", Commands.home().resolve("deploy/dbt").toString());
    call.environment().put("PYTHONDONTWRITEBYTECODE", "1");
    call.environment().put("DO_NOT_TRACK", "1");
    Commands.Result result = Commands.run(call.directory(folder.toFile()), Duration.ofMinutes(3));
    System.out.println(result.output());
    return result;
  }

  /** Returns the models for which a run has reported a word. */
  static List<String> outcomes(String output, String word) {
    return Pattern.compile("shop\\.(\\w+) [. ]*\\[" + word)
        .matcher(output)
        .results()
        .map(each -> each.group(1))
        .toList();
  }
}
