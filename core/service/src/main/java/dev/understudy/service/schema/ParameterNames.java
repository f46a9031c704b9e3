package dev.understudy.service.schema;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Finds the names by which an upgrade that swaps two parameters is noticed. An interface has them
 * only under javac's -parameters, but Maven and Gradle leave them in a class's debug information.
 */
public final class ParameterNames {
  private ParameterNames() {}

  /** Those of an interface's method, or else of the code that implements it. */
  public static List<String> of(Method declared, Class<?> implementation) {
    if (hasNames(declared)) {
      return of(declared);
    }
    try {
      Method code = implementation.getMethod(declared.getName(), declared.getParameterTypes());
      return hasNames(code) ? of(code) : fromLocals(code);
    } catch (NoSuchMethodException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** They are arg0, arg1 and so on if the class file lacks them. */
  public static List<String> of(Method method) {
    return Arrays.stream(method.getParameters()).map(Parameter::getName).toList();
  }

  private static boolean hasNames(Method method) {
    return Arrays.stream(method.getParameters()).allMatch(Parameter::isNamePresent);
  }

  private static List<String> fromLocals(Method method) {
    Map<Integer, String> locals = localsOf(method);
    List<String> names = new ArrayList<>();
    int slot = 1;
    for (Parameter parameter : method.getParameters()) {
      names.add(locals.getOrDefault(slot, parameter.getName()));
      slot += Type.getType(parameter.getType()).getSize();
    }
    return names;
  }

  private static Map<Integer, String> localsOf(Method method) {
    Map<Integer, String> locals = new HashMap<>();
    MethodVisitor collector =
        new MethodVisitor(Opcodes.ASM9) {
          @Override
          public void visitLocalVariable(
              String name, String type, @Nullable String generic, Label from, Label to, int slot) {
            locals.putIfAbsent(slot, name);
          }
        };
    String wanted = method.getName() + Type.getMethodDescriptor(method);
    ClassVisitor finder =
        new ClassVisitor(Opcodes.ASM9) {
          @Override
          public @Nullable MethodVisitor visitMethod(
              int access,
              String name,
              String descriptor,
              @Nullable String generic,
              String @Nullable [] exceptions) {
            return wanted.equals(name + descriptor) ? collector : null;
          }
        };
    Class<?> owner = method.getDeclaringClass();
    try (InputStream file =
        owner.getResourceAsStream("/" + Type.getInternalName(owner) + ".class")) {
      // A class that was made at run time has no file.
      if (file != null) {
        new ClassReader(file).accept(finder, ClassReader.SKIP_FRAMES);
      }
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
    return locals;
  }
}
