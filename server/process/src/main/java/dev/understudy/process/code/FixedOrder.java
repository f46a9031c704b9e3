package dev.understudy.process.code;

import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.net.URLClassLoader;
import java.security.ProtectionDomain;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Gives {@code Set.of}, {@code Map.of} and their copies one order in every process. The JDK draws
 * where their iterators begin and which way they go, but not where an element is kept.
 *
 * <p>It also gives a service's enums the hashes of their names. Other objects keep their identity
 * hashes, so that a service which goes by those is still seen not to repeat itself.
 */
public final class FixedOrder implements ClassFileTransformer {
  private static final String COLLECTIONS = "java/util/ImmutableCollections";
  private static final String ENUM = "java/lang/Enum";

  /** Any number below 2^32. With 0, a test could come to rely on an order that no node has. */
  private static final long SALT = 0x9E37_79B9L;

  private FixedOrder() {}

  /** No other thread may be going through such a collection, and no service be loaded yet. */
  public static void install() throws IOException {
    Instrumentation own = OwnAgent.get();
    own.addTransformer(new FixedOrder(), true);
    try {
      own.retransformClasses(
          Arrays.stream(own.getAllLoadedClasses())
              .filter(own::isModifiableClass)
              .filter(each -> isRewritten(Type.getInternalName(each)))
              .toArray(Class<?>[]::new));
    } catch (UnmodifiableClassException refused) {
      throw new IOException(refused);
    }
  }

  private static boolean isRewritten(String name) {
    return name.startsWith(COLLECTIONS) || name.equals(ENUM);
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] plain) {
    if (name == null || !isRewritten(name)) {
      return null;
    }
    ClassWriter writer = new ClassWriter(0);
    new ClassReader(plain)
        .accept(
            new ClassVisitor(Opcodes.ASM9, writer) {
              @Override
              public MethodVisitor visitMethod(
                  int access,
                  String method,
                  String descriptor,
                  @Nullable String signature,
                  String @Nullable [] exceptions) {
                MethodVisitor next =
                    super.visitMethod(access, method, descriptor, signature, exceptions);
                return name.equals(ENUM) && method.equals("hashCode")
                    ? new HashOfName(next)
                    : new Constants(next);
              }
            },
            0);
    return writer.toByteArray();
  }

  /**
   * Tables that exist by now must stay valid. So it is only for enums of a class path, and for the
   * two of the JDK that services commonly count by, and that the JDK does not hash itself.
   */
  private static final class HashOfName extends MethodVisitor {
    HashOfName(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitCode() {
      super.visitCode();
      Label byName = new Label();
      Label byIdentity = new Label();
      for (Class<?> common : List.of(DayOfWeek.class, Month.class)) {
        super.visitVarInsn(Opcodes.ALOAD, 0);
        super.visitTypeInsn(Opcodes.INSTANCEOF, Type.getInternalName(common));
        super.visitJumpInsn(Opcodes.IFNE, byName);
      }
      super.visitVarInsn(Opcodes.ALOAD, 0);
      call(Object.class, "getClass", Class.class);
      call(Class.class, "getClassLoader", ClassLoader.class);
      super.visitTypeInsn(Opcodes.INSTANCEOF, Type.getInternalName(URLClassLoader.class));
      super.visitJumpInsn(Opcodes.IFEQ, byIdentity);
      super.visitLabel(byName);
      super.visitFrame(Opcodes.F_SAME, 0, null, 0, null);
      super.visitVarInsn(Opcodes.ALOAD, 0);
      call(Enum.class, "name", String.class);
      call(String.class, "hashCode", int.class);
      super.visitInsn(Opcodes.IRETURN);
      super.visitLabel(byIdentity);
      super.visitFrame(Opcodes.F_SAME, 0, null, 0, null);
    }

    private void call(Class<?> owner, String method, Class<?> result) {
      super.visitMethodInsn(
          Opcodes.INVOKEVIRTUAL,
          Type.getInternalName(owner),
          method,
          Type.getMethodDescriptor(Type.getType(result)),
          false);
    }
  }

  private static final class Constants extends MethodVisitor {
    Constants(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
      if (opcode == Opcodes.GETSTATIC && name.equals("SALT32L")) {
        super.visitLdcInsn(SALT);
      } else if (opcode == Opcodes.GETSTATIC && name.equals("REVERSE")) {
        super.visitInsn(Opcodes.ICONST_1);
      } else {
        super.visitFieldInsn(opcode, owner, name, descriptor);
      }
    }
  }
}
