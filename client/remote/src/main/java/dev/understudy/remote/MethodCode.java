package dev.understudy.remote;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.StackWalker.StackFrame;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** The instructions of a method on the stack, from its class file. */
final class MethodCode extends MethodNode {
  private static final int VERSION_OFFSET = 6;

  private final int runningOffset;
  private int readOffset;
  private @Nullable MethodInsnNode running;

  /** Throws {@link IllegalArgumentException} if the class has no file. */
  MethodCode(StackFrame frame) {
    super(Opcodes.ASM9, 0, frame.getMethodName(), frame.getDescriptor(), null, null);
    runningOffset = frame.getByteCodeIndex();
    new ClassReader(fileOf(frame.getDeclaringClass())) {
      @Override
      protected void readBytecodeInstructionOffset(int offset) {
        readOffset = offset;
      }
    }.accept(new Finder(), ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
  }

  private static byte[] fileOf(Class<?> owner) {
    try (InputStream in = owner.getResourceAsStream("/" + Type.getInternalName(owner) + ".class")) {
      if (in == null) {
        throw new IllegalArgumentException(
            owner.getName() + " has no class file to show that it leaves the result untouched");
      }
      // ASM refuses the number of a Java that is newer than itself, though the code reads the same.
      return ByteBuffer.wrap(in.readAllBytes())
          .putShort(VERSION_OFFSET, (short) Opcodes.V17)
          .array();
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  /**
   * The call that is running. An agent, as for coverage, moves the code. Then it is one of the
   * calls to that method.
   */
  List<MethodInsnNode> callsTo(StackFrame callee) {
    // A method handle's invoke runs as invoke_MT.
    if (running != null && callee.getMethodName().replace("_MT", "").equals(running.name)) {
      return List.of(running);
    }
    return Arrays.stream(instructions.toArray())
        .filter(MethodInsnNode.class::isInstance)
        .map(MethodInsnNode.class::cast)
        .filter(call -> call.name.equals(callee.getMethodName()))
        .filter(call -> call.desc.equals(callee.getDescriptor()))
        .toList();
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String method, String descriptor, boolean isInterface) {
    super.visitMethodInsn(opcode, owner, method, descriptor, isInterface);
    if (readOffset == runningOffset) {
      running = (MethodInsnNode) instructions.getLast();
    }
  }

  private final class Finder extends ClassVisitor {
    Finder() {
      super(Opcodes.ASM9);
    }

    @Override
    public @Nullable MethodVisitor visitMethod(
        int flags,
        String method,
        String descriptor,
        @Nullable String generic,
        String @Nullable [] thrown) {
      if (!method.equals(name) || !descriptor.equals(desc)) {
        return null;
      }
      access = flags;
      return MethodCode.this;
    }
  }
}
