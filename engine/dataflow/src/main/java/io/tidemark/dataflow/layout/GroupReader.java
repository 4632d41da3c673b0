package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.aggregate.FailedGroups;
import io.tidemark.dataflow.aggregate.GroupDecoder;
import io.tidemark.dataflow.pipeline.PartialPipeline;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.pipeline.RowFailure;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads an aggregate's table through a pipeline, computing only what the wanted columns need. */
public final class GroupReader implements RowReader.OfSingleRows {
  private final List<SqlType> keyTypes;
  private final Function<BitSet, GroupReader> narrower;
  private final Map<BitSet, GroupReader> narrowerReaders = new HashMap<>();
  private final List<Integer> failedEntries = new ArrayList<>();
  private final Pipeline output;
  private final GroupDecoder decoder;
  private final PipelineRunner runner;
  private final int[] wanted;
  private final Vector[] columns;
  private final List<FailedRow> failures = new ArrayList<>();
  private boolean hidesByKey;
  private @Nullable PartialPipeline byKey;

  public GroupReader(AggregateSpec spec, Pipeline output, BitSet wanted) {
    this(spec, output, wanted, FailedGroups.FAIL);
  }

  /**
   * Makes a reader that perhaps goes without the failed rows that an earlier version has stored.
   */
  public GroupReader(AggregateSpec spec, Pipeline output, BitSet wanted, FailedGroups failed) {
    keyTypes = spec.keyTypes();
    narrower = some -> new GroupReader(spec, output, some, failed);
    this.output = output;
    Pipeline narrowed = output.select(wanted.stream().boxed().toList());
    decoder = new GroupDecoder(spec, narrowed.columnsRead(), failed);
    runner = new PipelineRunner(narrowed);
    this.wanted = wanted.stream().toArray();
    columns = Batch.vectorsOf(output.types());
  }

  @Override
  public Batch read(BytesVector keys, BytesVector values) {
    Batch rows = runner.run(decoder.decode(keys, values), decoder.failures());
    failures.clear();
    failedEntries.clear();
    for (RowFailure failure : runner.failures()) {
      Vector[] key = decoder.keyOf(keys, failure.row());
      if (!isLeftOut(key)) {
        failures.add(failedRow(failure.error(), key));
        failedEntries.add(decoder.storedRow(failure.row()));
      }
    }
    for (int i = 0; i < wanted.length; i++) {
      columns[wanted[i]] = rows.column(i);
    }
    return new Batch(columns, rows.size());
  }

  /** Reads groups, and counts those that fail although all their rows are sound. */
  public long countFailingFormulas(BytesVector keys, BytesVector values) {
    var _ = read(keys, values);
    Set<Integer> failing = new HashSet<>(failedEntries);
    decoder.failures().forEach(failure -> failing.remove(decoder.storedRow(failure.row())));
    return failing.size();
  }

  @Override
  public int entryOf(int row) {
    return decoder.storedRow(runner.inputRow(row));
  }

  @Override
  public Vector @Nullable [] soundColumnsOf(int failure, BytesVector keys, BytesVector values) {
    BytesVector key = new BytesVector();
    BytesVector value = new BytesVector();
    key.addFrom(keys, failedEntries.get(failure));
    value.addFrom(values, failedEntries.get(failure));
    if (narrowerReaders.computeIfAbsent(new BitSet(), narrower).read(key, value).size() == 0) {
      return null;
    }
    Vector[] sound = Batch.vectorsOf(output.types());
    for (int column : wanted) {
      BitSet one = new BitSet();
      one.set(column);
      Batch row = narrowerReaders.computeIfAbsent(one, narrower).read(key, value);
      if (row.size() > 0) {
        sound[column].addFrom(row.column(column), 0);
      }
    }
    return sound;
  }

  /** Has a group that fails count for nothing if the conditions on its key leave it out. */
  GroupReader hidingByKey() {
    hidesByKey = true;
    return this;
  }

  private boolean isLeftOut(Vector[] key) {
    if (!hidesByKey) {
      return false;
    }
    Vector[] known = Batch.vectorsOf(output.inputTypes());
    for (int column = 0; column < key.length; column++) {
      known[column] = KeyCodec.isLossless(keyTypes.get(column)) ? key[column] : known[column];
    }
    byKey = byKey == null ? new PartialPipeline(output) : byKey;
    return byKey.run(known) == null;
  }

  private FailedRow failedRow(SqlException error, Vector[] key) {
    Vector[] known = Batch.vectorsOf(output.types());
    for (int column = 0; column < known.length; column++) {
      int origin = output.originOf(column);
      if (origin >= 0 && origin < key.length && KeyCodec.isLossless(keyTypes.get(origin))) {
        known[column] = key[origin];
      }
    }
    return new FailedRow(error, TextFormat.formatRow(keyTypes, key, 0), known, 1);
  }

  @Override
  public List<FailedRow> failures() {
    return failures;
  }
}
