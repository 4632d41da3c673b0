package io.tidemark.runtime.codec;

import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** What {@link Codec} does differently from Jackson's defaults. */
final class CodecModule extends SimpleModule {
  private static final int SPARSE = 32;

  CodecModule() {
    addSerializer(BitSet.class, writer(CodecModule::writeBits));
    addDeserializer(BitSet.class, reader(CodecModule::readBits));
    addSerializer(NodeId.class, ToStringSerializer.instance);
    addDeserializer(NodeId.class, reader(in -> new NodeId(in.getString())));
    addKeyDeserializer(NodeId.class, keyReader(NodeId::new));
    addSerializer(RelationId.class, writer((id, out) -> out.writeNumber(id.value())));
    addDeserializer(RelationId.class, reader(in -> new RelationId(in.getIntValue())));
    addKeyDeserializer(RelationId.class, keyReader(key -> new RelationId(Integer.parseInt(key))));
    // A HashSet of enums would iterate differently in each run of a seeded simulation.
    addAbstractTypeMapping(Set.class, LinkedHashSet.class);
  }

  @Override
  public void setupModule(SetupContext context) {
    super.setupModule(context);
    context.addValueInstantiators(new AbsentFields());
    context.addDeserializerModifier(new FormerShapes());
  }

  /** A few bits of many, such as one worker's shards in a large cluster, go as their numbers. */
  private static void writeBits(BitSet bits, JsonGenerator out) {
    if (bits.cardinality() < bits.length() / SPARSE) {
      out.writeArray(bits.stream().toArray(), 0, bits.cardinality());
    } else {
      out.writeBinary(bits.toByteArray());
    }
  }

  private static BitSet readBits(JsonParser in) {
    if (!in.isExpectedStartArrayToken()) {
      return BitSet.valueOf(in.getBinaryValue());
    }
    BitSet bits = new BitSet();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      bits.set(in.getIntValue());
    }
    return bits;
  }

  private static <T> ValueSerializer<T> writer(BiConsumer<T, JsonGenerator> write) {
    return new ValueSerializer<>() {
      @Override
      public void serialize(T value, JsonGenerator out, SerializationContext context) {
        write.accept(value, out);
      }
    };
  }

  private static <T> ValueDeserializer<T> reader(Function<JsonParser, T> read) {
    return new ValueDeserializer<>() {
      @Override
      public T deserialize(JsonParser in, DeserializationContext context) {
        return read.apply(in);
      }
    };
  }

  private static KeyDeserializer keyReader(Function<String, Object> read) {
    return new KeyDeserializer() {
      @Override
      public Object deserializeKey(String key, DeserializationContext context) {
        return read.apply(key);
      }
    };
  }
}
