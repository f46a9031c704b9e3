package dev.understudy.workload.check;

import dev.understudy.api.ServiceException;
import dev.understudy.service.BoundService;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.clock.ShiftedCopy;
import dev.understudy.workload.clock.ShiftedTime;
import dev.understudy.workload.history.Request;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs one key's calls several times in one order, each time from no data, in a new copy of the
 * service's classes and at another real time. Whatever then differs is not in the service's state.
 */
record RepeatedRuns(BoundService service, Reruns reruns, String key, List<Request> calls) {
  /** A coin that the service tosses may fall the same way twice. */
  private static final int REPEATS = 16;

  /** What a call has answered, and a digest of what it has left. */
  private record Step(String answer, long resultDigest, long stateDigest) {}

  /** The first thing that came out differently, or null if nothing did. */
  @Nullable String difference() {
    BoundService shifted;
    try {
      shifted = ShiftedCopy.of(service);
    } catch (LinkageError | IllegalArgumentException boundToItsLoader) {
      return null;
    }
    Map<String, String> fields = staticFieldsOf(shifted);
    List<Step> first = run(shifted);
    String found = null;
    for (int i = 0; i < REPEATS && found == null; i++) {
      found = differenceOf(first, run(shifted));
    }
    if (found == null && ShiftedCopy.mayDifferFrom(service)) {
      found = differenceOf(first, run(service));
    }
    boolean readsTheClock = ShiftedTime.takeUnshiftedRead();
    if (found == null) {
      return readsTheClock ? "the calls of " + key + " read the system's clock" : null;
    }
    fields.entrySet().removeAll(staticFieldsOf(shifted).entrySet());
    return fields.isEmpty()
        ? found
        : found + ". The calls change the static " + String.join(" and ", fields.keySet());
  }

  private @Nullable String differenceOf(List<Step> first, List<Step> again) {
    for (int i = 0; i < first.size(); i++) {
      Step one = first.get(i);
      Step other = again.get(i);
      if (!one.equals(other)) {
        String call =
            "call %d of %s, %s%.80s,".formatted(i + 1, key, calls.get(i).op(), calls.get(i).args());
        return call
            + (one.resultDigest == other.resultDigest
                ? " stored something else"
                : " gave %.80s, but %.80s".formatted(one.answer, other.answer))
            + " when the same calls ran again from no data";
      }
    }
    return null;
  }

  private List<Step> run(BoundService code) {
    ModelStore store = new ModelStore(key);
    ModelInstance machine = new ModelInstance(code, store, () -> {}, reruns, new byte[0]);
    List<Step> steps = new ArrayList<>();
    for (Request call : calls) {
      Signature method = reruns.methodOf(call);
      byte[] command = ModelJudge.command(method, call);
      byte[] result =
          method.write()
              ? machine.write(command, ModelJudge.GUESSED_INPUTS)
              : machine.read(command);
      steps.add(
          new Step(
              answerIn(method, result),
              result == null ? 0 : ModelStore.hash(0, result),
              ModelStore.hash(store.hash(), machine.saved())));
    }
    return steps;
  }

  private static String answerIn(Signature method, byte @Nullable [] result) {
    try {
      return result == null ? "no answer" : "%.80s".formatted(method.plainResult(result));
    } catch (ServiceException thrown) {
      return String.valueOf(thrown.getMessage());
    }
  }

  /** Each as its text, which shows a change in most collections and numbers. */
  private static Map<String, String> staticFieldsOf(BoundService code) {
    Map<String, String> texts = new TreeMap<>();
    for (Class<?> type : code.implementations()) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())
            && !field.isSynthetic()
            && field.trySetAccessible()) {
          texts.put(type.getSimpleName() + "." + field.getName(), textOf(field));
        }
      }
    }
    return texts;
  }

  private static String textOf(Field field) {
    try {
      return Arrays.deepToString(new Object[] {field.get(null)});
    } catch (IllegalAccessException | RuntimeException unprintable) {
      return "";
    }
  }
}
