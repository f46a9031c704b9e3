package dev.understudy.process.code;

import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Gives {@code Set.of}, {@code Map.of} and their copies one order in every process. The JDK draws
 * where their iterators begin and which way they go, but not where an element is kept.
 */
public final class FixedOrder implements ClassFileTransformer {
  private static final String COLLECTIONS = "java/util/ImmutableCollections";

  /** Any number below 2^32. With 0, a test could come to rely on an order that no node has. */
  private static final long SALT = 0x9E37_79B9L;

  private FixedOrder() {}

  /** No other thread may be going through such a collection. */
  public static void install() throws IOException {
    Instrumentation own = OwnAgent.get();
    own.addTransformer(new FixedOrder(), true);
    try {
      own.retransformClasses(
          Arrays.stream(own.getAllLoadedClasses())
              .filter(own::isModifiableClass)
              .filter(each -> each.getName().replace('.', '/').startsWith(COLLECTIONS))
              .toArray(Class<?>[]::new));
    } catch (UnmodifiableClassException refused) {
      throw new IOException(refused);
    }
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] plain) {
    if (name == null || !name.startsWith(COLLECTIONS)) {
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
                return new Constants(
                    super.visitMethod(access, method, descriptor, signature, exceptions));
              }
            },
            0);
    return writer.toByteArray();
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
