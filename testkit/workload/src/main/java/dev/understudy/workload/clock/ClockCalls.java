package dev.understudy.workload.clock;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Turns one class's calls of the real clock to {@link ShiftedTime}, and notes what code it uses.
 */
final class ClockCalls extends ClassVisitor {
  private static final String SHIFTED = Type.getInternalName(ShiftedTime.class);
  private static final String CLOCK = "Ljava/time/Clock;";
  private static final String ZONE = "(Ljava/time/ZoneId;)";
  private static final String GREGORIAN = "java/util/GregorianCalendar";
  private static final String CALENDAR = "Ljava/util/Calendar;";

  /** Each with the start of its descriptor. */
  private static final Set<String> REPLACED =
      Set.of(
          "java/lang/System.currentTimeMillis()",
          "java/lang/System.nanoTime()",
          "java/time/Instant.now()",
          "java/time/InstantSource.system()",
          "java/time/Clock.systemUTC()",
          "java/time/Clock.systemDefaultZone()",
          "java/time/Clock.system" + ZONE);

  /** A static field that takes its value from one of these differs between real processes. */
  private static final Pattern UNSEEDED =
      Pattern.compile(
          "java/(lang/(Strict)?Math\\.random|util/UUID\\.randomUUID|util/(Splittable)?Random\\.<init>"
              + "|util/concurrent/ThreadLocalRandom\\.current"
              + "|util/random/RandomGenerator\\.getDefault)\\(\\)|java/security/SecureRandom\\..*");

  private static final Pattern BOUND =
      Pattern.compile(
          "java/lang/(System|Runtime)\\.load.*|java/util/ServiceLoader\\..*|java/lang/management/.*"
              + "|java/lang/(Class\\.forName|ClassLoader\\.loadClass|Thread\\.getContextClassLoader).*");

  /** The internal names of the classes whose code this one may run. */
  final Set<String> used = new HashSet<>();

  /** Whether it reads the real clock, or has randomness of its own. */
  boolean mayVary;

  /** Whether it has native code, or finds classes by name. */
  boolean isBoundToLoader;

  /** The method references that now name a bridge, in which the call can be turned. */
  private final List<Handle> bridged = new ArrayList<>();

  private String className = "";
  private boolean isInterface;

  /** Its call of that constructor leaves nothing on the stack. */
  private boolean extendsGregorian;

  ClockCalls(ClassVisitor next) {
    super(Opcodes.ASM9, next);
  }

  @Override
  public void visit(
      int version,
      int access,
      String name,
      @Nullable String signature,
      String superName,
      String[] interfaces) {
    className = name;
    isInterface = (access & Opcodes.ACC_INTERFACE) != 0;
    extendsGregorian = GREGORIAN.equals(superName);
    used.add(superName);
    used.addAll(Set.of(interfaces));
    super.visit(version, access, name, signature, superName, interfaces);
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    isBoundToLoader |= (access & Opcodes.ACC_NATIVE) != 0;
    return new Calls(super.visitMethod(access, name, descriptor, signature, exceptions));
  }

  @Override
  public void visitEnd() {
    bridged.forEach(this::writeBridge);
    super.visitEnd();
  }

  /** Whether a method or a constructor reads the clock, and has no twin in {@link ShiftedTime}. */
  private static boolean needsBridge(Handle method) {
    return isDated(method.getOwner(), method.getName(), method.getDesc())
        || isNewDate(method.getOwner(), method.getName(), method.getDesc())
        || isNewCalendar(method.getOwner(), method.getName())
        || isNewGregorian(method.getOwner(), method.getName(), method.getDesc());
  }

  private static boolean isDated(String owner, String name, String descriptor) {
    return owner.startsWith("java/time/") && name.equals("now") && !descriptor.contains(CLOCK);
  }

  private static boolean isNewDate(String owner, String name, String descriptor) {
    return (owner + "." + name + descriptor).equals("java/util/Date.<init>()V");
  }

  private static boolean isNewCalendar(String owner, String name) {
    return owner.equals("java/util/Calendar") && name.equals("getInstance");
  }

  /** Its other constructors take the date as numbers. */
  private static boolean isNewGregorian(String owner, String name, String descriptor) {
    return owner.equals(GREGORIAN) && name.equals("<init>") && !descriptor.startsWith("(I");
  }

  private Handle bridgeTo(Handle method) {
    if (!bridged.contains(method)) {
      bridged.add(method);
    }
    boolean isNew = method.getTag() == Opcodes.H_NEWINVOKESPECIAL;
    return new Handle(
        Opcodes.H_INVOKESTATIC,
        className,
        "shifted$" + bridged.indexOf(method),
        isNew ? method.getDesc().replace(")V", ")L" + method.getOwner() + ";") : method.getDesc(),
        isInterface);
  }

  /** Each of those takes only objects, and returns one. */
  private void writeBridge(Handle method) {
    Handle bridge = bridgeTo(method);
    int access = Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC;
    MethodVisitor code = visitMethod(access, bridge.getName(), bridge.getDesc(), null, null);
    code.visitCode();
    boolean isNew = method.getTag() == Opcodes.H_NEWINVOKESPECIAL;
    if (isNew) {
      code.visitTypeInsn(Opcodes.NEW, method.getOwner());
      code.visitInsn(Opcodes.DUP);
    }
    for (int slot = 0; slot < Type.getArgumentCount(method.getDesc()); slot++) {
      code.visitVarInsn(Opcodes.ALOAD, slot);
    }
    code.visitMethodInsn(
        isNew ? Opcodes.INVOKESPECIAL : Opcodes.INVOKESTATIC,
        method.getOwner(),
        method.getName(),
        method.getDesc(),
        method.isInterface());
    code.visitInsn(Opcodes.ARETURN);
    code.visitMaxs(0, 0);
    code.visitEnd();
  }

  private String ownerFor(String owner, String name, String descriptor) {
    used.add(owner);
    String parameters = descriptor.substring(0, descriptor.indexOf(')') + 1);
    String method = owner + "." + name + parameters;
    boolean replaced = REPLACED.contains(method);
    mayVary |= replaced || UNSEEDED.matcher(method).matches();
    isBoundToLoader |= BOUND.matcher(method).matches();
    return replaced ? SHIFTED : owner;
  }

  private final class Calls extends MethodVisitor {
    Calls(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      String result = descriptor.substring(descriptor.indexOf(')') + 1);
      if (!ownerFor(owner, name, descriptor).equals(owner)) {
        callShifted(name, descriptor);
      } else if (isDated(owner, name, descriptor)) {
        boolean zoned = descriptor.startsWith(ZONE);
        callShifted(zoned ? "system" : "systemDefaultZone", (zoned ? ZONE : "()") + CLOCK);
        super.visitMethodInsn(opcode, owner, name, "(" + CLOCK + ")" + result, isInterface);
      } else if (isNewDate(owner, name, descriptor)) {
        callShifted("currentTimeMillis", "()J");
        super.visitMethodInsn(opcode, owner, name, "(J)V", isInterface);
      } else {
        super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
        if (isNewCalendar(owner, name)) {
          callShifted("shift", "(" + CALENDAR + ")" + CALENDAR);
        } else if (isNewGregorian(owner, name, descriptor) && !extendsGregorian) {
          super.visitInsn(Opcodes.DUP);
          callShifted("shift", "(" + CALENDAR + ")" + CALENDAR);
          super.visitInsn(Opcodes.POP);
        } else if (JdkClocks.isReadBy(owner, name, descriptor)) {
          callShifted("onUnshiftedRead", "()V");
        }
      }
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
      used.add(owner);
      super.visitFieldInsn(opcode, owner, name, descriptor);
    }

    @Override
    public void visitInvokeDynamicInsn(
        String name, String descriptor, Handle bootstrap, Object... arguments) {
      Object[] turned = arguments.clone();
      for (int i = 0; i < turned.length; i++) {
        if (turned[i] instanceof Handle method
            && ownerFor(method.getOwner(), method.getName(), method.getDesc()).equals(SHIFTED)) {
          turned[i] =
              new Handle(method.getTag(), SHIFTED, method.getName(), method.getDesc(), false);
        } else if (turned[i] instanceof Handle method && needsBridge(method)) {
          turned[i] = bridgeTo(method);
        }
      }
      super.visitInvokeDynamicInsn(name, descriptor, bootstrap, turned);
    }

    private void callShifted(String name, String descriptor) {
      mayVary = true;
      super.visitMethodInsn(Opcodes.INVOKESTATIC, SHIFTED, name, descriptor, false);
    }
  }
}
