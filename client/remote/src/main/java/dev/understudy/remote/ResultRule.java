package dev.understudy.remote;

import dev.understudy.remote.ValueFlow.Fate;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * A function that starts a call runs once, before there is a result. So it is refused unless its
 * code shows that nothing depends on the result: each method between the call and {@link Remote}
 * must only hand it on.
 */
final class ResultRule {
  static final ResultRule RETURNED = new ResultRule(EnumSet.of(Fate.RETURNED));
  static final ResultRule UNUSED = new ResultRule(EnumSet.of(Fate.RETURNED, Fate.IGNORED));

  private static final StackWalker STACK =
      StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES), 12);
  private static final Set<String> REFLECTION =
      Set.of("java.lang.reflect", "java.lang.invoke", "jdk.internal.reflect");
  private static final ClassValue<Map<Site, Finding>> FINDINGS =
      forEachClass(ConcurrentHashMap::new);

  private final Set<Fate> allowed;

  /** Of the functions that keep the rule on all their paths, and so need no walk of the stack. */
  private final ClassValue<AtomicBoolean> isProven = forEachClass(AtomicBoolean::new);

  private record Site(String method, String descriptor, int offset) {}

  /**
   * What becomes of results in one method. An empty set means that it is not known.
   *
   * @param here of the call that is running
   * @param anywhere of all calls on the method's last parameter
   */
  private record Finding(Set<Fate> here, Set<Fate> anywhere) {}

  private ResultRule(Set<Fate> allowed) {
    this.allowed = allowed;
  }

  private static <T> ClassValue<T> forEachClass(Supplier<T> first) {
    return new ClassValue<>() {
      @Override
      protected T computeValue(Class<?> type) {
        return first.get();
      }
    };
  }

  /** Runs inside the function's call of the service. Throws {@link IllegalArgumentException}. */
  void enforce(Class<?> function) {
    AtomicBoolean proven = isProven.get(function);
    if (!proven.get() && checkStack(function)) {
      proven.set(true);
    }
  }

  /** Returns whether every later run of the function must pass too. */
  private boolean checkStack(Class<?> function) {
    List<StackFrame> stack =
        STACK.walk(
            frames ->
                frames
                    .dropWhile(frame -> !Proxy.isProxyClass(frame.getDeclaringClass()))
                    .takeWhile(frame -> frame.getDeclaringClass() != Remote.class)
                    .toList());
    for (int i = 1; i < stack.size(); i++) {
      StackFrame frame = stack.get(i);
      if (onlyForwards(frame.getDeclaringClass())) {
        continue;
      }
      Finding finding = findingAt(frame, stack.get(i - 1));
      if (!allows(finding.here())) {
        throw new IllegalArgumentException(
            frame
                + " runs before the call has a result, so it must return that untouched. Use the"
                + " result in the future's thenApply");
      } else if (isBodyOf(function, stack, i)) {
        return allows(finding.anywhere());
      } else if (!finding.here().contains(Fate.RETURNED)) {
        break;
      }
    }
    return false;
  }

  private boolean allows(Set<Fate> fates) {
    return !fates.isEmpty() && allowed.containsAll(fates);
  }

  private static boolean onlyForwards(Class<?> type) {
    return (type.isHidden() && type.isSynthetic()) || REFLECTION.contains(type.getPackageName());
  }

  /** A lambda always runs the same body. A method reference need not. */
  private static boolean isBodyOf(Class<?> function, List<StackFrame> stack, int position) {
    return function.isHidden()
        && position == stack.size() - 2
        && stack.get(position).getMethodName().startsWith("lambda$");
  }

  private static Finding findingAt(StackFrame frame, StackFrame callee) {
    return FINDINGS
        .get(frame.getDeclaringClass())
        .computeIfAbsent(
            new Site(frame.getMethodName(), frame.getDescriptor(), frame.getByteCodeIndex()),
            unused -> examine(frame, callee));
  }

  private static Finding examine(StackFrame frame, StackFrame callee) {
    try {
      MethodCode code = new MethodCode(frame);
      ValueFlow flow = new ValueFlow(code);
      return new Finding(
          fatesOf(code.callsTo(callee), flow), fatesOf(flow.soleUsesOfLastParameter(), flow));
    } catch (AnalyzerException bad) {
      throw new IllegalArgumentException("the code of " + frame + " cannot be read", bad);
    }
  }

  private static Set<Fate> fatesOf(Collection<MethodInsnNode> calls, ValueFlow flow)
      throws AnalyzerException {
    Set<Fate> fates = EnumSet.noneOf(Fate.class);
    for (MethodInsnNode call : calls) {
      fates.add(flow.fateOf(call));
    }
    return fates;
  }
}
