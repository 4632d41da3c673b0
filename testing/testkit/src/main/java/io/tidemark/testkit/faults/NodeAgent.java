package io.tidemark.testkit.faults;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.util.Objects.requireNonNull;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent for the nodes of any build. It holds their fsyncs back as their {@link NodeDials}
 * say, and can have them reach each other through relays. It depends on nothing but that class.
 */
public final class NodeAgent implements ClassFileTransformer {
  private static final String MAIN = "io/tidemark/server/cli/Main";
  private static final String DISK_PACKAGE = "io/tidemark/runtime/";
  private static final ClassDesc SELF = ClassDesc.of(NodeAgent.class.getName());
  private static final Pattern PORT = Pattern.compile("(?<=:)\\d+(?=,|$)");

  private static Path folder = Path.of("");
  private static int relayOffset;
  private static volatile @Nullable NodeDials dials;

  private NodeAgent() {}

  /** Takes how far above a node's port its relay listens, or 0, a colon, and the dials' folder. */
  public static void premain(String options, Instrumentation instrumentation) {
    String[] parts = options.split(":", 2);
    relayOffset = Integer.parseInt(parts[0]);
    folder = Path.of(parts[1]);
    instrumentation.addTransformer(new NodeAgent());
  }

  /** Is called with the program's arguments, and returns those that it gets. */
  public static String[] starting(String[] arguments) {
    List<String> changed = new ArrayList<>();
    for (String argument : arguments) {
      if (argument.startsWith("--name=")) {
        NodeDials own = new NodeDials(folder, argument.substring("--name=".length()));
        own.claim();
        dials = own;
      } else if (relayOffset > 0 && argument.startsWith("--listen=")) {
        changed.add(relayed(argument.replace("--listen=", "--advertise=")));
      }
      changed.add(argument.startsWith("--coordinators=") ? relayed(argument) : argument);
    }
    return changed.toArray(String[]::new);
  }

  /** Is called before each fsync. */
  public static void syncing() {
    NodeDials own = dials;
    if (own != null) {
      own.awaitDisk();
    }
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] bytes) {
    if (name == null || !(name.equals(MAIN) || name.startsWith(DISK_PACKAGE))) {
      return null;
    }
    ClassFile classes =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(requireNonNull(loader))));
    return classes.transformClass(
        classes.parse(bytes),
        name.equals(MAIN)
            ? ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString("main"), passingArguments())
            : ClassTransform.transformingMethodBodies(announcingSyncs()));
  }

  private static CodeTransform passingArguments() {
    MethodTypeDesc type = MethodTypeDesc.of(CD_String.arrayType(), CD_String.arrayType());
    boolean[] atStart = {true};
    return (code, element) -> {
      if (atStart[0]) {
        atStart[0] = false;
        code.aload(0).invokestatic(SELF, "starting", type).astore(0);
      }
      code.with(element);
    };
  }

  private static CodeTransform announcingSyncs() {
    return (code, element) -> {
      if (element instanceof InvokeInstruction call
          && call.owner().asInternalName().equals("java/nio/channels/FileChannel")
          && call.name().equalsString("force")) {
        code.invokestatic(SELF, "syncing", MTD_void);
      }
      code.with(element);
    };
  }

  private static String relayed(String addresses) {
    return PORT.matcher(addresses)
        .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) + relayOffset));
  }
}
