package io.tidemark.runtime.message;

import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.tidemark.runtime.codec.Members;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes the class that one would write by hand for a record: one call of {@link Sink} or {@link
 * Source} for each component. Most messages find their code out of the CPU's cache, and a method
 * handle for each component is a further method to fetch, and to compile.
 */
final class RecordCode {
  private static final ClassDesc FORMAT = describe(Format.class);
  private static final ClassDesc SINK = describe(Sink.class);
  private static final ClassDesc SOURCE = describe(Source.class);

  /** The methods of both the sink and the source for each primitive type. */
  private static final Map<Class<?>, String> PRIMITIVES =
      Map.of(
          long.class, "number",
          int.class, "integer",
          boolean.class, "flag",
          double.class, "fraction");

  // The slots of local variables.
  private static final int STREAM = 1;
  private static final int RECORD = 2;
  private static final int RECORD_NUMBER = 3;

  private final ClassDesc record;
  private final List<RecordComponent> components;
  private final List<String> byTag;

  private RecordCode(Class<?> type) {
    record = describe(type);
    components = List.of(type.getRecordComponents());
    byTag = Members.components(type).stream().map(RecordComponent::getName).toList();
  }

  static Format of(Class<?> type) {
    RecordCode code = new RecordCode(type);
    List<Format> formats = code.components.stream().map(RecordCode::formatOf).toList();
    try {
      return (Format)
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClassWithClassData(
                  code.classFile(type.getName() + "$Format"),
                  formats,
                  true,
                  MethodHandles.Lookup.ClassOption.NESTMATE)
              .lookupClass()
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type + " cannot be sent", e);
    }
  }

  private static Format formatOf(RecordComponent component) {
    if (isAdded(component) && !component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
      throw new IllegalArgumentException(component + " has @Since, and so must be @Nullable");
    }
    if (component.getType().isPrimitive() && !PRIMITIVES.containsKey(component.getType())) {
      throw new IllegalArgumentException(component + " must be a long, int, boolean or double");
    }
    return Formats.of(component.getGenericType());
  }

  private byte[] classFile(String name) {
    return ClassFile.of()
        .build(
            ClassDesc.of(name),
            type ->
                type.withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL)
                    .withInterfaceSymbols(FORMAT)
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code ->
                            code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "write",
                        MethodTypeDesc.of(CD_void, SINK, CD_Object),
                        ClassFile.ACC_PUBLIC,
                        this::write)
                    .withMethodBody(
                        "read",
                        MethodTypeDesc.of(CD_Object, SOURCE),
                        ClassFile.ACC_PUBLIC,
                        this::read));
  }

  private void write(CodeBuilder code) {
    beginRecord(code, SINK);
    code.aload(RECORD).checkcast(record).astore(RECORD);
    for (RecordComponent component : components) {
      ClassDesc type = describe(component.getType());
      code.aload(STREAM);
      MethodTypeDesc method = loadArguments(code, component);
      code.aload(RECORD).getfield(record, component.getName(), type);
      code.invokevirtual(
          SINK,
          methodFor(component),
          method.insertParameterTypes(
              method.parameterCount(), type.isPrimitive() ? type : CD_Object));
    }
    code.return_();
  }

  private void read(CodeBuilder code) {
    beginRecord(code, SOURCE);
    code.new_(record).dup();
    for (RecordComponent component : components) {
      ClassDesc type = describe(component.getType());
      code.aload(STREAM);
      MethodTypeDesc method =
          loadArguments(code, component).changeReturnType(type.isPrimitive() ? type : CD_Object);
      code.invokevirtual(SOURCE, methodFor(component), method);
      if (!type.isPrimitive()) {
        code.checkcast(type);
      }
    }
    List<ClassDesc> types = components.stream().map(each -> describe(each.getType())).toList();
    code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, types)).areturn();
  }

  private static void beginRecord(CodeBuilder code, ClassDesc stream) {
    code.aload(STREAM)
        .invokevirtual(stream, "beginRecord", MethodTypeDesc.of(CD_int))
        .istore(RECORD_NUMBER);
  }

  private static String methodFor(RecordComponent component) {
    return PRIMITIVES.getOrDefault(component.getType(), isAdded(component) ? "added" : "nullable");
  }

  /** Loads what both directions pass for a component, and returns a method type that takes it. */
  private MethodTypeDesc loadArguments(CodeBuilder code, RecordComponent component) {
    if (component.getType().isPrimitive()) {
      return MTD_void;
    }
    code.ldc(
        DynamicConstantDesc.ofNamed(
            BSM_CLASS_DATA_AT, DEFAULT_NAME, FORMAT, components.indexOf(component)));
    if (!isAdded(component)) {
      return MethodTypeDesc.of(CD_void, FORMAT);
    }
    code.iload(RECORD_NUMBER).loadConstant(byTag.indexOf(component.getName()));
    return MethodTypeDesc.of(CD_void, FORMAT, CD_int, CD_int);
  }

  private static boolean isAdded(RecordComponent component) {
    return Members.isAdded(component.getAccessor());
  }

  private static ClassDesc describe(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
