package dev.understudy.remote;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceValue;

/** Follows values along every path through a method. */
final class ValueFlow {
  /** What a method does with the result of one of its calls. */
  enum Fate {
    RETURNED,
    IGNORED,
    USED
  }

  private record Edge(int to, boolean isThrow) {}

  private final MethodNode code;
  private final Map<Integer, Set<Edge>> edges = new HashMap<>();
  private final Origins whole = new Origins();
  private final Frame<SourceValue>[] frames;

  ValueFlow(MethodNode code) throws AnalyzerException {
    this.code = code;
    frames =
        new Analyzer<>(whole) {
          @Override
          protected void newControlFlowEdge(int from, int to) {
            edgesOf(from).add(new Edge(to, false));
          }

          @Override
          protected boolean newControlFlowExceptionEdge(int from, int to) {
            edgesOf(from).add(new Edge(to, true));
            return true;
          }
        }.analyze("java/lang/Object", code);
  }

  private Set<Edge> edgesOf(int instruction) {
    return edges.computeIfAbsent(instruction, unused -> new HashSet<>());
  }

  /** The calls on the last parameter, or none if the method also does anything else with it. */
  Set<MethodInsnNode> soleUsesOfLastParameter() {
    return whole.soleUsesOfLastParameter();
  }

  Fate fateOf(MethodInsnNode call) throws AnalyzerException {
    Origins origins = new Origins();
    Set<Fate> fates = new HashSet<>();
    framesAfter(call, origins)
        .forEach(
            (at, frame) -> {
              int opcode = code.instructions.get(at).getOpcode();
              if (opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN) {
                Set<AbstractInsnNode> sources =
                    opcode == Opcodes.RETURN
                        ? Set.of()
                        : frame.getStack(frame.getStackSize() - 1).insns;
                Fate ifAmongThem = sources.size() == 1 ? Fate.RETURNED : Fate.USED;
                fates.add(sources.contains(call) ? ifAmongThem : Fate.IGNORED);
              }
            });
    return origins.isUsed(call) || fates.size() != 1 ? Fate.USED : fates.iterator().next();
  }

  /** What each instruction may find, on the paths that go through a call. */
  private Map<Integer, Frame<SourceValue>> framesAfter(MethodInsnNode call, Origins origins)
      throws AnalyzerException {
    int start = code.instructions.indexOf(call);
    Map<Integer, Frame<SourceValue>> reached =
        new HashMap<>(Map.of(start, new Frame<>(frames[start])));
    Deque<Integer> open = new ArrayDeque<>(List.of(start));
    while (!open.isEmpty()) {
      int at = open.pop();
      Frame<SourceValue> before = new Frame<>(Objects.requireNonNull(reached.get(at)));
      AbstractInsnNode instruction = code.instructions.get(at);
      Frame<SourceValue> after = new Frame<>(before);
      if (instruction.getOpcode() >= 0) {
        after.execute(instruction, origins);
      }
      for (Edge edge : edgesOf(at)) {
        Frame<SourceValue> next = new Frame<>(edge.isThrow() ? before : after);
        if (edge.isThrow()) {
          next.clearStack();
          next.push(new SourceValue(1, code.instructions.get(edge.to())));
        }
        Frame<SourceValue> known = reached.putIfAbsent(edge.to(), next);
        if (known == null || known.merge(next, origins)) {
          open.push(edge.to());
        }
      }
    }
    return reached;
  }
}
