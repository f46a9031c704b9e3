package dev.understudy.remote;

import java.lang.invoke.MethodType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Names each value by the instructions that may have made it, and notes which are used. To copy,
 * cast, box, unbox or return a value is no use of it.
 */
final class Origins extends SourceInterpreter {
  private static final Set<String> BOXING =
      Stream.of(
              boolean.class,
              char.class,
              byte.class,
              short.class,
              int.class,
              long.class,
              float.class,
              double.class)
          .flatMap(Origins::boxingOf)
          .collect(Collectors.toUnmodifiableSet());

  private final Set<AbstractInsnNode> used = new HashSet<>();
  private final Set<MethodInsnNode> callsOnLastParameter = new HashSet<>();
  private AbstractInsnNode lastParameter = new LabelNode();

  Origins() {
    super(ASM9);
  }

  private static Stream<String> boxingOf(Class<?> primitive) {
    String box = Type.getInternalName(MethodType.methodType(primitive).wrap().returnType());
    String letter = Type.getDescriptor(primitive);
    return Stream.of(
        box + ".valueOf(" + letter + ")L" + box + ";", box + "." + primitive + "Value()" + letter);
  }

  boolean isUsed(AbstractInsnNode origin) {
    return used.contains(origin);
  }

  Set<MethodInsnNode> soleUsesOfLastParameter() {
    return isUsed(lastParameter) ? Set.of() : callsOnLastParameter;
  }

  private SourceValue use(SourceValue value) {
    used.addAll(value.insns);
    return value;
  }

  @Override
  public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
    lastParameter = new LabelNode();
    return new SourceValue(type.getSize(), lastParameter);
  }

  @Override
  public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
    return value;
  }

  @Override
  public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
    int opcode = instruction.getOpcode();
    return opcode == CHECKCAST || (opcode >= IRETURN && opcode <= ARETURN)
        ? value
        : super.unaryOperation(instruction, use(value));
  }

  @Override
  public SourceValue binaryOperation(AbstractInsnNode instruction, SourceValue a, SourceValue b) {
    return super.binaryOperation(instruction, use(a), use(b));
  }

  @Override
  public SourceValue ternaryOperation(
      AbstractInsnNode instruction, SourceValue a, SourceValue b, SourceValue c) {
    return super.ternaryOperation(instruction, use(a), use(b), use(c));
  }

  @Override
  public SourceValue naryOperation(
      AbstractInsnNode instruction, List<? extends SourceValue> values) {
    int firstUsed = 0;
    if (instruction instanceof MethodInsnNode call) {
      if (BOXING.contains(call.owner + "." + call.name + call.desc)) {
        return new SourceValue(Type.getReturnType(call.desc).getSize(), values.get(0).insns);
      } else if (call.getOpcode() == INVOKEINTERFACE
          && values.get(0).insns.equals(Set.of(lastParameter))) {
        callsOnLastParameter.add(call);
        firstUsed = 1;
      }
    }
    values.subList(firstUsed, values.size()).forEach(this::use);
    return super.naryOperation(instruction, values);
  }
}
