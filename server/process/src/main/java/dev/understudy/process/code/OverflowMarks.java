package dev.understudy.process.code;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Has a method tell {@link Overflows} of the JVM's error before it can release a lock: at each
 * handler that takes anything, and as it leaves, since it or its caller in the JDK may hold one. It
 * first stores the error, which takes no stack. It needs expanded frames.
 */
final class OverflowMarks extends MethodVisitor {
  /** They must be known to a loader beforehand, since a full stack has no room to load them. */
  static final List<Class<?>> NEEDED = List.of(VirtualMachineError.class, Overflows.class);

  private static final String ERROR = Type.getInternalName(VirtualMachineError.class);
  private static final String THROWABLE = Type.getInternalName(Throwable.class);
  private static final String OVERFLOWS = Type.getInternalName(Overflows.class);

  private final boolean marksItsEnd;
  private final boolean hasFrames;
  private final Label start = new Label();

  /** By the handler that each goes on to. */
  private final Map<Label, Label> marks = new LinkedHashMap<>();

  private final Map<Label, Object[]> localsAt = new HashMap<>();
  private Label lastLabel = start;

  OverflowMarks(MethodVisitor next, boolean marksItsEnd, boolean hasFrames) {
    super(Opcodes.ASM9, next);
    this.marksItsEnd = marksItsEnd;
    this.hasFrames = hasFrames;
  }

  @Override
  public void visitCode() {
    super.visitCode();
    super.visitLabel(start);
  }

  /** The handler of a synchronized block covers itself, and only releases the lock. */
  @Override
  public void visitTryCatchBlock(Label from, Label to, Label handler, @Nullable String type) {
    if ((type == null || type.equals(THROWABLE)) && !from.equals(handler)) {
      super.visitTryCatchBlock(
          from, to, marks.computeIfAbsent(handler, each -> new Label()), ERROR);
    }
    super.visitTryCatchBlock(from, to, handler, type);
  }

  @Override
  public void visitLabel(Label label) {
    lastLabel = label;
    super.visitLabel(label);
  }

  @Override
  public void visitFrame(
      int type, int localCount, Object[] locals, int stackCount, Object[] stack) {
    if (marks.containsKey(lastLabel)) {
      localsAt.putIfAbsent(lastLabel, Arrays.copyOf(locals, localCount));
    }
    super.visitFrame(type, localCount, locals, stackCount, stack);
  }

  /** Each mark throws the error on, since the quick compiler takes no jump into a handler. */
  @Override
  public void visitMaxs(int maxStack, int maxLocals) {
    marks.forEach(
        (handler, mark) -> {
          Label end = new Label();
          super.visitTryCatchBlock(mark, end, handler, null);
          addMark(mark, localsAt.get(handler));
          super.visitLabel(end);
        });
    if (marksItsEnd) {
      Label mark = new Label();
      super.visitTryCatchBlock(start, mark, mark, ERROR);
      addMark(mark, hasFrames ? new Object[0] : null);
    }
    super.visitMaxs(maxStack, maxLocals);
  }

  private void addMark(Label mark, Object @Nullable [] locals) {
    super.visitLabel(mark);
    if (locals != null) {
      super.visitFrame(Opcodes.F_NEW, locals.length, locals, 1, new Object[] {ERROR});
    }
    super.visitInsn(Opcodes.DUP);
    super.visitFieldInsn(Opcodes.PUTSTATIC, OVERFLOWS, "unclaimed", "L" + THROWABLE + ";");
    super.visitInsn(Opcodes.DUP);
    super.visitMethodInsn(
        Opcodes.INVOKESTATIC, OVERFLOWS, "claim", "(L" + THROWABLE + ";)V", false);
    super.visitInsn(Opcodes.ATHROW);
  }
}
