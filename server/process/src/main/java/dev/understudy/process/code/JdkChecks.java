package dev.understudy.process.code;

import dev.understudy.runtime.Leash;
import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodHandles;
import java.nio.charset.spi.CharsetProvider;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Puts a look at the {@link Leash} where the JDK's collections take an item. The JDK has more loops
 * than can be listed, but one that fills the heap must keep its objects somewhere.
 */
public final class JdkChecks {
  /** By class, a pattern of its methods' names. */
  private static final Map<String, String> GROWING =
      Map.ofEntries(
          Map.entry("java.util.ArrayDeque", "addFirst|addLast"),
          Map.entry("java.util.ArrayList", "add"),
          Map.entry("java.util.HashMap$Node", "<init>"),
          Map.entry("java.util.Hashtable$Entry", "<init>"),
          Map.entry("java.util.LinkedList$Node", "<init>"),
          Map.entry("java.util.PriorityQueue", "offer"),
          Map.entry("java.util.StringJoiner", "add"),
          Map.entry("java.util.TreeMap$Entry", "<init>"),
          Map.entry("java.util.Vector", "add"),
          Map.entry("java.util.concurrent.ConcurrentHashMap", "putVal"),
          Map.entry("java.util.concurrent.ConcurrentLinkedDeque$Node", "<init>"),
          Map.entry("java.util.concurrent.ConcurrentLinkedQueue$Node", "<init>"),
          Map.entry("java.util.concurrent.ConcurrentSkipListMap", "doPut"),
          Map.entry("java.util.concurrent.LinkedBlockingDeque$Node", "<init>"),
          Map.entry("java.util.concurrent.LinkedBlockingQueue$Node", "<init>"),
          Map.entry("java.util.stream.Nodes$FixedNodeBuilder", "accept"),
          Map.entry("java.util.stream.SortedOps$SizedRefSortingSink", "accept"),
          Map.entry("java.util.stream.SpinedBuffer", "accept"),
          Map.entry("java.util.stream.SpinedBuffer$OfPrimitive", "preAccept"));

  /**
   * The JDK's classes see only their own, so the check is kept in a class beside this one. That
   * opens its package, in which there is nothing else.
   */
  private static final Class<?> NEIGHBOUR = CharsetProvider.class;

  private static final String HOLDER = NEIGHBOUR.getPackageName().replace('.', '/') + "/Leash";
  private static final String CHECK = "check";
  private static final String RUNNABLE = "java/lang/Runnable";

  private static boolean isInstalled;

  private JdkChecks() {}

  /** Does nothing the second time. */
  public static synchronized void install() throws IOException {
    if (isInstalled) {
      return;
    }
    try {
      Instrumentation own = OwnAgent.get();
      isInstalled = true;
      defineHolder(own);
      List<Class<?>> classes = new ArrayList<>();
      for (String name : GROWING.keySet()) {
        // Another JDK may lack one of its inner classes.
        Class<?> found = Class.forName(NEIGHBOUR.getModule(), name);
        if (found != null) {
          classes.add(found);
        }
      }
      ClassFileTransformer checks = new Checks();
      own.addTransformer(checks, true);
      own.retransformClasses(classes.toArray(Class<?>[]::new));
    } catch (ReflectiveOperationException | UnmodifiableClassException refused) {
      throw new IOException(refused);
    }
  }

  private static void defineHolder(Instrumentation own) throws ReflectiveOperationException {
    own.redefineModule(
        NEIGHBOUR.getModule(),
        Set.of(),
        Map.of(),
        Map.of(NEIGHBOUR.getPackageName(), Set.of(JdkChecks.class.getModule())),
        Set.of(),
        Map.of());
    ClassWriter holder = new ClassWriter(0);
    holder.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, HOLDER, null, "java/lang/Object", null);
    holder.visitField(
        Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC, CHECK, "L" + RUNNABLE + ";", null, null);
    // Its first run links it, which uses the very collections that are about to call it.
    Runnable check = Leash::checkInJdk;
    check.run();
    MethodHandles.privateLookupIn(NEIGHBOUR, MethodHandles.lookup())
        .defineClass(holder.toByteArray())
        .getField(CHECK)
        .set(null, check);
  }

  private static final class Checks implements ClassFileTransformer {
    @Override
    public byte @Nullable [] transform(
        @Nullable ClassLoader loader,
        @Nullable String name,
        @Nullable Class<?> redefined,
        @Nullable ProtectionDomain domain,
        byte[] plain) {
      String methods = redefined == null ? null : GROWING.get(redefined.getName());
      return methods == null ? null : withChecks(plain, methods);
    }
  }

  private static byte[] withChecks(byte[] plain, String methods) {
    ClassReader reader = new ClassReader(plain);
    ClassWriter writer = new ClassWriter(reader, ClassWriter.COMPUTE_MAXS);
    reader.accept(
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access,
              String name,
              String descriptor,
              @Nullable String signature,
              String @Nullable [] exceptions) {
            MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
            return name.matches(methods) ? new CheckFirst(next) : next;
          }
        },
        0);
    return writer.toByteArray();
  }

  private static final class CheckFirst extends MethodVisitor {
    CheckFirst(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitCode() {
      super.visitCode();
      visitFieldInsn(Opcodes.GETSTATIC, HOLDER, CHECK, "L" + RUNNABLE + ";");
      visitMethodInsn(Opcodes.INVOKEINTERFACE, RUNNABLE, "run", "()V", true);
    }
  }
}
