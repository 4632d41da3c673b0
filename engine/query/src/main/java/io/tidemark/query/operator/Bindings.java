package io.tidemark.query.operator;

import io.tidemark.plan.Expr;
import io.tidemark.query.QueryContext;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.RowCodec;
import java.util.Arrays;
import java.util.List;

/** The values that a statement's expressions take from outside, on their way to a worker. */
public record Bindings(Vector[] parameters, long epoch, long timeMicros) {
  public static Bindings of(QueryContext context) {
    return new Bindings(context.parameters(), context.epoch(), context.timeMicros());
  }

  /** Encodes those of the context's parameters that are used. */
  public static byte[] encode(List<Expr.Parameter> used, QueryContext context) {
    WireWriter out = new WireWriter().writeLong(context.epoch()).writeLong(context.timeMicros());
    return out.writeBytes(codecOf(used).encodeBatch(new Batch(context.parameters(), 1))).toBytes();
  }

  public static Bindings decode(List<Expr.Parameter> used, byte[] bytes) {
    WireReader in = new WireReader(bytes);
    long epoch = in.readLong();
    long timeMicros = in.readLong();
    Batch values = codecOf(used).decodeBatch(in.readBytes());
    Vector[] parameters =
        new Vector[used.stream().mapToInt(Expr.Parameter::index).max().orElse(-1) + 1];
    Arrays.fill(parameters, new LongVector());
    for (int i = 0; i < used.size(); i++) {
      parameters[used.get(i).index()] = values.column(i);
    }
    return new Bindings(parameters, epoch, timeMicros);
  }

  /** Returns a context with these values that reads only the given shards. */
  public QueryContext contextOn(ShardAccess shards) {
    return new QueryContext(
        parameters,
        shards,
        epoch,
        timeMicros,
        List.of(),
        table -> {
          throw new InvariantViolation("a shard was asked to read " + table.name());
        });
  }

  /** Returns a codec of the used parameters, as one row of all. */
  public static RowCodec codecOf(List<Expr.Parameter> used) {
    return new RowCodec(
        used.stream().map(each -> Field.ascending(each.index(), each.type())).toList());
  }
}
