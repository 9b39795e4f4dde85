package turntable.system.simulation;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Rewrites classes as they load so that they call {@link Hooks}. The product then runs as it is,
 * blocking code and all, on one real thread.
 */
public final class Agent implements ClassFileTransformer {
  private static final List<String> REWRITTEN =
      List.of(
          "turntable/",
          "com/github/benmanes/caffeine/",
          "io/microraft/",
          "org/postgresql/",
          "java/util/concurrent/",
          "java/lang/VirtualThread",
          "java/util/ImmutableCollections");

  /**
   * A thread here may lose its turn before any use of a concurrent class, which brings out races
   * between steps that never block.
   */
  private static final List<String> PREEMPTED =
      List.of("turntable/engine/write/", "turntable/proxy/dispatch/", "turntable/catalog/client/");

  private static final ClassDesc NODE_HOOKS = ClassDesc.of(NodeHooks.class.getName());

  private final ClassDesc hooks = ClassDesc.of(Hooks.class.getName());
  private final Map<String, MethodTypeDesc> replacements = new HashMap<>();
  private final Set<String> replacedNames = new HashSet<>();
  private final Map<String, MethodTypeDesc> bodies = new HashMap<>();
  private final Set<String> withNewBodies = new HashSet<>();
  private final AtomicInteger sites = new AtomicInteger();

  private Agent(boolean wholeNodes) {
    for (Method method : wholeNodes ? NodeHooks.class.getMethods() : new Method[0]) {
      NodeHooks.BodyOf body = method.getAnnotation(NodeHooks.BodyOf.class);
      if (body != null) {
        withNewBodies.add(body.value());
        bodies.put(key(body.value(), method.getName(), method.getParameterCount()), typeOf(method));
      }
    }
    for (Method method : Hooks.class.getMethods()) {
      Hooks.Replaces replaces = method.getAnnotation(Hooks.Replaces.class);
      if (replaces != null) {
        replacedNames.add(method.getName());
        replacements.put(
            key(replaces.value(), method.getName(), method.getParameterCount()), typeOf(method));
      }
    }
  }

  private static MethodTypeDesc typeOf(Method method) {
    return MethodType.methodType(method.getReturnType(), method.getParameterTypes())
        .describeConstable()
        .orElseThrow();
  }

  public static void premain(String options, Instrumentation jvm)
      throws UnmodifiableClassException {
    Agent agent = new Agent("nodes".equals(options));
    // Twice, since the first pass loads classes that the transformer itself needs, and those pass
    // it by.
    jvm.addTransformer(agent, true);
    for (int pass = 0; pass < 2; pass++) {
      jvm.retransformClasses(
          Arrays.stream(jvm.getAllLoadedClasses())
              .filter(type ->
                  jvm.isModifiableClass(type) && isRewritten(type.getName().replace('.', '/')))
              .toArray(Class<?>[]::new));
    }
  }

  private static String key(String owner, String method, int arguments) {
    return String.join(" ", owner, method, String.valueOf(arguments));
  }

  private static boolean isRewritten(String name) {
    return startsWithAny(name, REWRITTEN) && !name.startsWith("turntable/system/simulation/");
  }

  private static boolean startsWithAny(String name, List<String> prefixes) {
    for (String prefix : prefixes) {
      if (name.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
    // The JDK's classes come by again once they are loaded. Rewriting one that this code needs, as
    // it loads, would be circular.
    if (name == null || !isRewritten(name)) {
      return null;
    }
    boolean preempted = startsWithAny(name, PREEMPTED);
    // By default, working out stack frames loads classes, and so may define this one a second time.
    ClassFile files =
        loader == null
            ? ClassFile.of()
            : ClassFile.of(
                ClassFile.ClassHierarchyResolverOption.of(
                    ClassHierarchyResolver.ofResourceParsing(loader)));
    ClassModel model = files.parse(bytes);
    if (loader != null && !preempted && !withNewBodies.contains(name) && !usesAnyReplaced(model)) {
      return null;
    }
    return files.transformClass(
        model,
        (type, part) -> {
          if (part instanceof MethodModel method && newBodyOf(name, method) != null) {
            type.withMethodBody(
                method.methodName(),
                method.methodType(),
                method.flags().flagsMask(),
                code -> forward(code, method, newBodyOf(name, method)));
          } else if (part instanceof MethodModel method) {
            // A class loads once in a JVM, but the references that it keeps serve every run.
            CodeTransform change =
                method.methodName().equalsString("<clinit>")
                    ? this::rewriteReference
                    : (code, element) -> rewrite(code, element, preempted);
            type.transformMethod(method, MethodTransform.transformingCode(change));
          } else {
            type.with(part);
          }
        });
  }

  private MethodTypeDesc newBodyOf(String owner, MethodModel method) {
    int receivers = method.flags().has(AccessFlag.STATIC) ? 0 : 1;
    return bodies.get(
        key(
            owner,
            method.methodName().stringValue(),
            receivers + method.methodTypeSymbol().parameterCount()));
  }

  private static void forward(CodeBuilder code, MethodModel method, MethodTypeDesc hook) {
    int slot = 0;
    for (ClassDesc parameter : hook.parameterList()) {
      code.loadLocal(TypeKind.from(parameter), slot);
      slot += TypeKind.from(parameter).slotSize();
    }
    code.invokestatic(NODE_HOOKS, method.methodName().stringValue(), hook)
        .return_(TypeKind.from(hook.returnType()));
  }

  /** Few classes do, and rewriting all would take most of a short run's time. */
  private boolean usesAnyReplaced(ClassModel model) {
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry member
          && replacedNames.contains(member.name().stringValue())) {
        return true;
      }
    }
    return false;
  }

  /** A method reference is called from a hidden class, which no agent sees. */
  private void rewriteReference(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeDynamicInstruction site) {
      List<ConstantDesc> arguments = new ArrayList<>(site.bootstrapArgs());
      arguments.replaceAll(this::replaced);
      code.invokedynamic(
          site.invokedynamic().asSymbol().withArgs(arguments.toArray(new ConstantDesc[0])));
    } else {
      code.with(element);
    }
  }

  private ConstantDesc replaced(ConstantDesc argument) {
    if (argument instanceof DirectMethodHandleDesc target) {
      String owner = target.owner().descriptorString();
      MethodTypeDesc replacement =
          replacements.get(
              key(
                  owner.substring(1, owner.length() - 1),
                  target.methodName(),
                  target.invocationType().parameterCount()));
      if (replacement != null) {
        return MethodHandleDesc.ofMethod(
            DirectMethodHandleDesc.Kind.STATIC, hooks, target.methodName(), replacement);
      }
    }
    return argument;
  }

  private void rewrite(CodeBuilder code, CodeElement element, boolean preempted) {
    switch (element) {
      case InvokeInstruction call -> {
        String owner = call.owner().asInternalName();
        MethodTypeDesc replacement =
            replacements.get(
                key(
                    owner,
                    call.name().stringValue(),
                    call.typeSymbol().parameterCount()
                        + (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1)));
        if (preempted && owner.startsWith("java/util/concurrent/")) {
          code.loadConstant(sites.incrementAndGet())
              .invokestatic(hooks, "mayPreempt", MethodTypeDesc.ofDescriptor("(I)V"));
        }
        if (replacement == null) {
          code.with(call);
        } else {
          code.invokestatic(hooks, call.name().stringValue(), replacement);
        }
      }
      case FieldInstruction field
          when is(field, Opcode.PUTFIELD, "java/lang/VirtualThread", "scheduler") ->
          code.pop()
              .dup()
              .invokestatic(
                  hooks,
                  "schedulerOf",
                  MethodTypeDesc.ofDescriptor(
                      "(Ljava/lang/Thread;)Ljava/util/concurrent/Executor;"))
              .with(field);
      // These two shuffle Set.of and Map.of differently in each JVM.
      case FieldInstruction field
          when is(field, Opcode.GETSTATIC, "java/util/ImmutableCollections", "SALT32L") ->
          code.lconst_0();
      case FieldInstruction field
          when is(field, Opcode.GETSTATIC, "java/util/ImmutableCollections", "REVERSE") ->
          code.iconst_0();
      default -> rewriteReference(code, element);
    }
  }

  private static boolean is(FieldInstruction field, Opcode opcode, String owner, String name) {
    return field.opcode() == opcode
        && field.name().equalsString(name)
        && field.owner().name().equalsString(owner);
  }
}
