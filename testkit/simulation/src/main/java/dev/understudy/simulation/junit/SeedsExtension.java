package dev.understudy.simulation.junit;

import dev.understudy.service.Services;
import dev.understudy.settings.OtherBuild;
import dev.understudy.simulation.Subject;
import dev.understudy.workload.load.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.Extension;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.junit.jupiter.api.extension.TestTemplateInvocationContext;
import org.junit.jupiter.api.extension.TestTemplateInvocationContextProvider;
import org.junit.jupiter.api.extension.TestWatcher;

/** Makes one invocation of an {@link UnderFaults} test for each seed. */
final class SeedsExtension implements TestTemplateInvocationContextProvider {
  @Override
  public boolean supportsTestTemplate(ExtensionContext context) {
    return context.getRequiredTestMethod().isAnnotationPresent(UnderFaults.class);
  }

  @Override
  public Stream<TestTemplateInvocationContext> provideTestTemplateInvocationContexts(
      ExtensionContext context) {
    UnderFaults test = context.getRequiredTestMethod().getAnnotation(UnderFaults.class);
    Map<String, String> settings = new TreeMap<>();
    for (String setting : test.settings()) {
      String[] parts = setting.split("=", 2);
      if (parts.length < 2) {
        throw new IllegalArgumentException("the setting '" + setting + "' is not NAME=VALUE");
      }
      settings.put(parts[0], parts[1]);
    }
    Class<?> workload = test.workload() == Workload.class ? null : test.workload();
    List<Class<?>> classes = List.of(test.service());
    Subject subject =
        test.upgradeFrom().isEmpty()
            ? Subject.of(classes, settings, workload)
            : Subject.of(
                    OtherBuild.load(classes, Services.loaderOf(classes), test.upgradeFrom()),
                    settings,
                    workload)
                .upgradedTo(classes);
    Path replay =
        context.getConfigurationParameter("understudy.scenario").map(Path::of).orElse(null);

    LongStream seeds =
        context
            .getConfigurationParameter("understudy.seed")
            .map(seed -> LongStream.of(Long.parseLong(seed)))
            .orElseGet(() -> LongStream.range(test.firstSeed(), test.firstSeed() + test.seeds()));
    Path directory = Path.of("target", "understudy", context.getRequiredTestMethod().getName());
    AtomicBoolean failed = new AtomicBoolean();
    return seeds.mapToObj(
        seed -> new Invocation(new Trial(subject, seed, replay, directory), failed));
  }

  private record Invocation(Trial trial, AtomicBoolean failed)
      implements TestTemplateInvocationContext, ParameterResolver, ExecutionCondition, TestWatcher {
    /** Shrinking takes a while, and one failure is enough to work on. */
    @Override
    public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
      return failed.get()
          ? ConditionEvaluationResult.disabled("an earlier seed failed")
          : ConditionEvaluationResult.enabled("no seed has failed");
    }

    @Override
    public void testFailed(ExtensionContext context, @Nullable Throwable cause) {
      failed.set(true);
    }

    @Override
    public String getDisplayName(int index) {
      return "seed " + trial.seed();
    }

    @Override
    public List<Extension> getAdditionalExtensions() {
      return List.of(this);
    }

    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == Trial.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return trial;
    }
  }
}
