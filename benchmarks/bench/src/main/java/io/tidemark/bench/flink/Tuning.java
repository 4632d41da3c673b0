package io.tidemark.bench.flink;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Departures from the best way that we know to run a job on Flink. */
public record Tuning(Map<String, String> choices) {
  private static final Pattern CHOICE =
      Pattern.compile(
          "state=(heap|changelog|rocksdb)|phases=[12]|batch=\\d{1,7}"
              + "|collector=(Parallel|G1|Z|Shenandoah)|sql=(written|rewritten)"
              + "|[\\w-]+(\\.[\\w-]+)+=[^']+");

  /** The command line that lists the tunings to run. */
  public static final class Options {
    @Option(
        names = "--tuning",
        paramLabel = "CHOICES",
        converter = Parser.class,
        description =
            "How to run Flink; repeat it for several runs. 'best' (the default), or departures from"
                + " that with commas between them: state=heap|changelog|rocksdb, phases=1|2,"
                + " batch=ROWS (0 for none, which means one phase), collector=Parallel|G1|Z|Shenandoah,"
                + " sql=written|rewritten, or any.flink.setting=value.")
    private List<Tuning> tunings = new ArrayList<>();

    List<Tuning> all() {
      return tunings.isEmpty() ? List.of(parse("best")) : tunings;
    }
  }

  static final class Parser implements ITypeConverter<Tuning> {
    @Override
    public Tuning convert(String text) {
      return parse(text);
    }
  }

  static Tuning parse(String text) {
    Map<String, String> choices = new LinkedHashMap<>();
    for (String choice : text.equals("best") ? new String[0] : text.split(",", -1)) {
      if (!CHOICE.matcher(choice).matches()) {
        throw new TypeConversionException("'" + choice + "' is no choice; see --help");
      }
      String[] sides = choice.split("=", 2);
      choices.put(sides[0], sides[1]);
    }
    return new Tuning(choices);
  }

  /** Fills in what was not chosen. */
  Tuning over(Tuning best) {
    Map<String, String> all = new LinkedHashMap<>(best.choices);
    all.putAll(choices);
    return new Tuning(all);
  }

  String choice(String name) {
    return requireNonNull(choices.get(name), name);
  }

  /** Returns the settings of Flink that these choices stand for. */
  Map<String, String> settings() {
    Map<String, String> settings = new LinkedHashMap<>();
    String state = choice("state");
    settings.put("state.backend.type", state.equals("rocksdb") ? "rocksdb" : "hashmap");
    settings.put("state.changelog.enabled", Boolean.toString(state.equals("changelog")));
    settings.put(
        "table.optimizer.agg-phase-strategy",
        choice("phases").equals("1") ? "ONE_PHASE" : "TWO_PHASE");
    if (Integer.parseInt(choice("batch")) > 0) {
      settings.put("table.exec.mini-batch.enabled", "true");
      settings.put("table.exec.mini-batch.size", choice("batch"));
      settings.put("table.exec.mini-batch.allow-latency", "1 s");
    }
    choices.forEach((name, value) -> {
      if (name.contains(".")) {
        settings.put(name, value);
      }
    });
    return settings;
  }

  String describe() {
    return choices.entrySet().stream().map(Object::toString).collect(Collectors.joining(","));
  }
}
