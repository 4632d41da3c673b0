package io.tidemark.gateway.execution;

import io.tidemark.gateway.session.Setting;
import io.tidemark.gateway.session.Settings;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import java.util.List;

/** SHOW, which yields one setting or all. */
final class Showing implements Execution {
  private Step next;

  Showing(String name, Settings settings) {
    BytesVector names = new BytesVector();
    BytesVector values = new BytesVector();
    boolean all = name.equals("all");
    for (Setting setting : all ? List.of(Setting.values()) : List.of(Setting.named(name))) {
      names.add(setting.sqlName());
      values.add(settings.shown(setting));
    }
    Vector[] columns = all ? new Vector[] {names, values} : new Vector[] {values};
    next = new Step.Rows(new Batch(columns, values.size));
  }

  @Override
  public Step next() {
    Step step = next;
    next = Step.DONE;
    return step;
  }

  @Override
  public String tag(long rowsSent) {
    return "SHOW";
  }
}
