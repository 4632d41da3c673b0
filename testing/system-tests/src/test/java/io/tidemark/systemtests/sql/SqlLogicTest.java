package io.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.SharedCluster;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Runs sqllogictest's files over the wire, on PostgreSQL as well: the files hold SQLite's answers,
 * which are not always PostgreSQL's, and say nothing of types or scales.
 *
 * <p>{@code -DrandomFiles=N} runs the first N files of each random suite, and all their cases.
 */
@SharedCluster
class SqlLogicTest {
  private static final int RANDOM_FILES = Integer.getInteger("randomFiles", 0);
  private static final int SAMPLED_CASES = 1000;
  private static final Map<String, Integer> RANDOM_SUITES =
      new TreeMap<>(Map.of("aggregates", 130, "expr", 120, "groupby", 14, "select", 127));
  private static final Pattern TABLE = Pattern.compile("(?<=^CREATE TABLE )\\w+");

  private enum Verdict {
    PASSED,
    /** Not what the file expects, but what PostgreSQL says too. */
    AS_POSTGRES,
    REFUSED,
    WRONG
  }

  private final SortedMap<String, Map<Verdict, Integer>> verdicts = new TreeMap<>();
  private final List<String> wrong = new ArrayList<>();
  private final SortedMap<String, Integer> refusals = new TreeMap<>();

  @Test
  void eachCasePassesOrIsRefused(LocalCluster shared) throws IOException, SQLException {
    try (Servers servers = Servers.beside(shared);
        Connection oracle = servers.postgres().connect();
        Connection gateway = servers.cluster().connect(0)) {
      for (String suite : List.of("select1", "select2", "select3")) {
        run(suite, suite + ".test", gateway, oracle);
      }
      for (Map.Entry<String, Integer> suite : RANDOM_SUITES.entrySet()) {
        for (int i = 0; i < Math.clamp(RANDOM_FILES, 1, suite.getValue()); i++) {
          String file = "random/%s/slt_good_%d.test".formatted(suite.getKey(), i);
          run("random/" + suite.getKey(), file, gateway, oracle);
        }
      }
    }
    verdicts.forEach((suite, counts) -> System.out.println(suite + " " + counts));
    refusals.forEach((refusal, count) -> System.out.println(count + " " + refusal));

    assertThat(wrong).isEmpty();
    assertThat(total(Verdict.REFUSED)).isLessThan(total(Verdict.PASSED) / 50);
  }

  private void run(String suite, String file, Connection gateway, Connection oracle)
      throws IOException {
    List<LogicCase> cases =
        LogicCase.read(file).stream()
            .limit(RANDOM_FILES > 0 ? Long.MAX_VALUE : SAMPLED_CASES)
            .toList();
    for (LogicCase each : cases) {
      Answer actual = Answer.of(gateway, each.sql());
      Answer postgres = Answer.of(oracle, each.sql());
      Verdict verdict = judge(each, actual, postgres);
      verdicts
          .computeIfAbsent(suite, _ -> new EnumMap<>(Verdict.class))
          .merge(verdict, 1, Integer::sum);
      if (verdict == Verdict.WRONG) {
        wrong.add("%n%s: %s%ngives   %s%nand not %s".formatted(file, each.sql(), actual, postgres));
      } else if (verdict == Verdict.REFUSED) {
        refusals.merge(actual.toString(), 1, Integer::sum);
      }
    }
    String drop =
        cases.stream()
            .flatMap(each -> TABLE.matcher(each.sql()).results().map(MatchResult::group))
            .collect(Collectors.joining(", ", "drop table ", ""));
    assertThat(Answer.of(gateway, drop)).isEqualTo(Answer.of(oracle, drop));
  }

  private static Verdict judge(LogicCase each, Answer actual, Answer postgres) {
    if (actual.isRefusal()) {
      return Verdict.REFUSED;
    }
    boolean agrees = comparable(each, actual).equals(comparable(each, postgres));
    if (each.expects(actual) && (agrees || postgres instanceof Answer.Failure)) {
      return Verdict.PASSED;
    }
    return agrees ? Verdict.AS_POSTGRES : Verdict.WRONG;
  }

  private static Object comparable(LogicCase each, Answer answer) {
    if (answer instanceof Answer.Failure failure) {
      return failure.state();
    }
    return each.isOrdered() ? answer : answer.sorted();
  }

  private int total(Verdict verdict) {
    return verdicts.values().stream().mapToInt(counts -> counts.getOrDefault(verdict, 0)).sum();
  }
}
