package dev.understudy.workload.clock;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Finds the methods of the JDK that read the real time within their own class. */
final class JdkClocks extends ClassVisitor {
  private static final Pattern READS =
      Pattern.compile(
          "java/(lang/System\\.currentTimeMillis|time/(Instant\\.now|Clock\\.system\\w*)"
              + "|util/Calendar\\.getInstance)\\(.*|java/util/Date\\.<init>\\(\\)V");

  private static final Map<String, Set<String>> BY_CLASS = new ConcurrentHashMap<>();

  private final String owner;
  private final Map<String, Set<String>> callees = new TreeMap<>();
  private final Set<String> readers = new HashSet<>();

  private JdkClocks(String owner) {
    super(Opcodes.ASM9);
    this.owner = owner;
  }

  static boolean isReadBy(String owner, String name, String descriptor) {
    return BY_CLASS
        .computeIfAbsent(owner, JdkClocks::readersIn)
        .contains(owner + "." + name + descriptor);
  }

  private static Set<String> readersIn(String owner) {
    JdkClocks scan = new JdkClocks(owner);
    try (InputStream file =
        ClassLoader.getPlatformClassLoader().getResourceAsStream(owner + ".class")) {
      if (file != null) {
        new ClassReader(file).accept(scan, ClassReader.SKIP_DEBUG);
      }
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    } catch (IllegalArgumentException ofALaterJava) {
      return Set.of();
    }
    for (int known = 0; known < scan.readers.size(); ) {
      known = scan.readers.size();
      scan.callees.forEach(
          (caller, called) -> {
            if (!Collections.disjoint(called, scan.readers)) {
              scan.readers.add(caller);
            }
          });
    }
    return scan.readers;
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    String caller = owner + "." + name + descriptor;
    Set<String> called = new HashSet<>();
    callees.put(caller, called);
    return new MethodVisitor(Opcodes.ASM9) {
      @Override
      public void visitMethodInsn(
          int opcode, String type, String method, String shape, boolean isInterface) {
        String callee = type + "." + method + shape;
        called.add(callee);
        if (READS.matcher(callee).matches()) {
          readers.add(caller);
        }
      }
    };
  }
}
