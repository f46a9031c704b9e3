package dev.understudy.process.code;

import dev.understudy.runtime.Leash;
import java.util.Arrays;
import java.util.Set;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Leads through the {@link Leash} those calls of the JDK with which a service could end a node, and
 * through {@link MBeanNames} the one that a second loading of its classes could not repeat.
 */
final class JdkCalls extends MethodVisitor {
  private static final String LEASH = Type.getInternalName(Leash.class);

  /** Their streams can be of any length, and need run none of the service's code. */
  private static final Set<String> SOURCES =
      Set.of(
          "range",
          "rangeClosed",
          "iterate",
          "generate",
          "ints",
          "longs",
          "doubles",
          "datesUntil",
          "chars",
          "codePoints",
          "lines",
          "splitAsStream");

  private static final Set<String> PARALLEL = Set.of("parallel", "parallelStream");
  private static final String ANY_STREAM = "Ljava/util/stream/BaseStream;";
  private static final String COLLECTION = "Ljava/util/Collection;";
  private static final String MBEAN_SERVER = "javax/management/MBeanServer";
  private static final String LOOKUP = "java/lang/invoke/MethodHandles$Lookup";
  private static final Set<String> HANDLE_SOURCES =
      Set.of("findStatic", "findVirtual", "unreflect");

  JdkCalls(MethodVisitor next) {
    super(Opcodes.ASM9, next);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    if (exits(owner, name)) {
      super.visitMethodInsn(Opcodes.INVOKESTATIC, LEASH, "exit", exitDescriptor(owner), false);
      return;
    } else if (opcode == Opcodes.INVOKEINTERFACE
        && owner.equals(MBEAN_SERVER)
        && name.equals("registerMBean")) {
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC,
          Type.getInternalName(MBeanNames.class),
          "register",
          "(L" + MBEAN_SERVER + ";" + descriptor.substring(1),
          false);
      return;
    }
    if (owner.equals("java/lang/reflect/Method") && name.equals("invoke")) {
      checkReflectedMethod();
    }
    if (owner.startsWith("java/util/") && descriptor.startsWith("(" + COLLECTION + ")")) {
      checkCopy(owner, name);
    }
    super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
    String result = Type.getReturnType(descriptor).getDescriptor();
    if ((PARALLEL.contains(name) || owner.equals("java/util/stream/StreamSupport"))
        && (isStream(result) || result.equals(ANY_STREAM))) {
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, LEASH, "confined", "(" + ANY_STREAM + ")" + ANY_STREAM, false);
      super.visitTypeInsn(Opcodes.CHECKCAST, Type.getType(result).getInternalName());
    }
    boolean makesStream = owner.startsWith("java/") && SOURCES.contains(name) && isStream(result);
    if (makesStream || (owner.equals(LOOKUP) && HANDLE_SOURCES.contains(name))) {
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, LEASH, "checked", "(" + result + ")" + result, false);
    }
  }

  private static boolean isStream(String descriptor) {
    return descriptor.matches("Ljava/util/stream/(Int|Long|Double)?Stream;");
  }

  private void checkCopy(String owner, String name) {
    if (name.equals("<init>") && owner.contains("Linked") && !owner.contains("Hash")) {
      super.visitInsn(Opcodes.DUP);
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, LEASH, "checkLinkedCopy", "(" + COLLECTION + ")V", false);
    } else if (name.equals("addAll")) {
      super.visitInsn(Opcodes.DUP2);
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC,
          LEASH,
          "checkAddAll",
          "(Ljava/lang/Object;" + COLLECTION + ")V",
          false);
    }
  }

  /**
   * Copies the method from under its receiver and arguments. The call itself must stay here, since
   * what it may reach depends on the class that makes it.
   */
  private void checkReflectedMethod() {
    super.visitInsn(Opcodes.DUP2_X1);
    super.visitInsn(Opcodes.POP2);
    super.visitInsn(Opcodes.DUP_X2);
    super.visitMethodInsn(
        Opcodes.INVOKESTATIC, LEASH, "checkMethod", "(Ljava/lang/reflect/Method;)V", false);
  }

  /** A method reference names its method here. */
  @Override
  public void visitInvokeDynamicInsn(
      String name, String descriptor, Handle bootstrap, Object... arguments) {
    super.visitInvokeDynamicInsn(
        name, descriptor, bootstrap, Arrays.stream(arguments).map(JdkCalls::withoutExit).toArray());
  }

  private static Object withoutExit(Object constant) {
    return constant instanceof Handle method && exits(method.getOwner(), method.getName())
        ? new Handle(
            Opcodes.H_INVOKESTATIC, LEASH, "exit", exitDescriptor(method.getOwner()), false)
        : constant;
  }

  private static boolean exits(String owner, String name) {
    return (owner.equals("java/lang/System") || owner.equals("java/lang/Runtime"))
        && (name.equals("exit") || name.equals("halt"));
  }

  private static String exitDescriptor(String owner) {
    return owner.equals("java/lang/System") ? "(I)V" : "(Ljava/lang/Runtime;I)V";
  }
}
