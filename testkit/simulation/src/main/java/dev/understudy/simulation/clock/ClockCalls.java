package dev.understudy.simulation.clock;

import java.util.HashSet;
import java.util.Set;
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

  /** The internal names of the classes whose code this one may run. */
  final Set<String> used = new HashSet<>();

  boolean found;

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
    return new Calls(super.visitMethod(access, name, descriptor, signature, exceptions));
  }

  private String ownerFor(String owner, String name, String descriptor) {
    used.add(owner);
    String parameters = descriptor.substring(0, descriptor.indexOf(')') + 1);
    boolean replaced = REPLACED.contains(owner + "." + name + parameters);
    found |= replaced;
    return replaced ? SHIFTED : owner;
  }

  private final class Calls extends MethodVisitor {
    Calls(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      boolean dated = owner.startsWith("java/time/") && name.equals("now");
      String result = descriptor.substring(descriptor.indexOf(')') + 1);
      if (!ownerFor(owner, name, descriptor).equals(owner)) {
        callShifted(name, descriptor);
      } else if (dated && !descriptor.contains(CLOCK)) {
        boolean zoned = descriptor.startsWith(ZONE);
        callShifted(zoned ? "system" : "systemDefaultZone", (zoned ? ZONE : "()") + CLOCK);
        super.visitMethodInsn(opcode, owner, name, "(" + CLOCK + ")" + result, isInterface);
      } else if ((owner + "." + name + descriptor).equals("java/util/Date.<init>()V")) {
        callShifted("currentTimeMillis", "()J");
        super.visitMethodInsn(opcode, owner, name, "(J)V", isInterface);
      } else {
        super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
        if (owner.equals("java/util/Calendar") && name.equals("getInstance")) {
          callShifted("shift", "(" + CALENDAR + ")" + CALENDAR);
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
        }
      }
      super.visitInvokeDynamicInsn(name, descriptor, bootstrap, turned);
    }

    private void callShifted(String name, String descriptor) {
      found = true;
      super.visitMethodInsn(Opcodes.INVOKESTATIC, SHIFTED, name, descriptor, false);
    }
  }
}
