package dev.understudy.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Code that runs in the emulator gets time, randomness and I/O only from its environment. */
class ReplayRulesTest {
  private static final String CONTEXT_LOADER = "dev.understudy.service.ContextLoader";

  /** They look into a service's own objects, which may be of any type. */
  private static final String PROBES =
      "dev\\.understudy\\.(service\\.saved\\.Times|state\\.saved\\.(Spare|Parts))";

  /** None of these reads a clock, shows a table's order or waits for a thread. */
  private static final String ALLOWED_TO_PROBES =
      String.join(
          "|",
          "java\\.util\\.Date\\.(<init>\\(long|getTime\\().*",
          "java\\.util\\.IdentityHashMap\\.(<init>|get|put)\\(.*",
          "java\\.util\\.concurrent\\.atomic\\.Atomic(Long|Reference)\\.(<init>|get)\\(.*");

  private static final String ATOMICS = "java\\.util\\.concurrent\\.atomic\\..*";

  private static final String FORBIDDEN_TYPES =
      String.join(
          "|",
          "java\\.lang\\.(Thread.*|Process.*|Runtime|ref\\..*|management\\..*)",
          "java\\.util\\.(Timer|Date|Calendar|WeakHashMap|IdentityHashMap)",
          "java\\.util\\.concurrent\\.(?!TimeUnit|atomic|Concurrent).*",
          "java\\.security\\.SecureRandom",
          "java\\.(net|nio\\.file|nio\\.channels)\\.(?!Path$).*",
          "java\\.io\\.(File.*|RandomAccessFile|Console|ObjectInputStream|ObjectOutputStream)",
          "(io\\.netty|org\\.rocksdb|org\\.slf4j)\\..*");

  private static final String FORBIDDEN_MEMBERS =
      String.join(
          "|",
          "java\\.lang\\.System\\.(?!arraycopy).*",
          "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
          "java\\.time\\..*\\.(now|system\\w*|tick\\w*)\\(.*",
          "java\\.util\\.UUID\\.randomUUID\\(\\)",
          "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
          "java\\.util\\.random\\.RandomGenerator\\.(of|getDefault)\\(.*",
          "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
          "java\\..*\\.(parallel\\w*|sleep|wait)\\(.*");

  private static final List<ArchRule> RULES =
      List.of(
          noClasses()
              .that()
              .doNotHaveFullyQualifiedName("dev.understudy.state.calls.CallingThread")
              .and()
              // Only log lines and meters use it, and a service can read neither.
              .doNotHaveFullyQualifiedName("dev.understudy.service.CallScope")
              .and()
              // Its thread runs only while the loop waits, and ApplicationTest shows that a seed
              // replays.
              .doNotHaveFullyQualifiedName("dev.understudy.workload.load.Coroutine")
              .and()
              .doNotHaveFullyQualifiedName(CONTEXT_LOADER)
              .and()
              .haveNameNotMatching(PROBES)
              .should()
              .dependOnClassesThat(nameMatching(FORBIDDEN_TYPES).as("reach the real world")),
          noClasses()
              .that()
              .haveFullyQualifiedName(CONTEXT_LOADER)
              .should()
              .accessTargetWhere(
                  describe(
                      "the target is more of the real world than the thread's context loader",
                      access ->
                          access.getTargetOwner().getName().matches(FORBIDDEN_TYPES)
                              && !access
                                  .getName()
                                  .matches("currentThread|[gs]etContextClassLoader")))
              .allowEmptyShould(true),
          noClasses()
              .that()
              .haveNameMatching(PROBES)
              .should()
              .accessTargetWhere(
                  describe(
                      "the target is more of the real world than a look into an object needs",
                      access ->
                          access.getTargetOwner().getName().matches(FORBIDDEN_TYPES + "|" + ATOMICS)
                              && !access.getTarget().getFullName().matches(ALLOWED_TO_PROBES)))
              .allowEmptyShould(true),
          noClasses()
              .should()
              .accessTargetWhere(
                  describe(
                      "the target reaches the real world",
                      access -> access.getTarget().getFullName().matches(FORBIDDEN_MEMBERS))),
          noClasses()
              .that()
              .resideOutsideOfPackage("dev.understudy.workload.load")
              .should()
              .dependOnClassesThat(nameMatching("java\\.util\\.concurrent\\.Concurrent.*"))
              .because("only the load driver shares its tallies between loops")
              .allowEmptyShould(true),
          noClasses()
              .that()
              .resideOutsideOfPackages(
                  "dev.understudy.workload.load",
                  "dev.understudy.state.calls",
                  "dev.understudy.state.work")
              .and()
              .haveNameNotMatching("dev\\.understudy\\.state\\.NodeStates.*|" + PROBES)
              .should()
              .dependOnClassesThat(nameMatching(ATOMICS))
              .because(
                  "only running calls and their tallies are shared between a loop and its workers, and the emulator runs both on one thread")
              .allowEmptyShould(true),
          fields()
              .that()
              .areStatic()
              .should()
              .beFinal()
              .because("emulated processes share a JVM")
              .allowEmptyShould(true));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "api",
        "env",
        "protocol",
        "service",
        "inbox",
        "log",
        "state",
        "conversion",
        "raft",
        "manager",
        "node",
        "client",
        "gateway.pipeline",
        "workload.load"
      })
  void protocolCodeUsesOnlyItsEnvironment(String name) {
    JavaClasses classes =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.understudy." + name);
    assertFalse(classes.isEmpty(), name + " is not on the class path");
    RULES.forEach(rule -> rule.check(classes));
  }

  @Test
  void eachKindOfBreachIsCaught() {
    for (Class<?> breach : Breaches.class.getDeclaredClasses()) {
      JavaClasses classes = new ClassFileImporter().importClasses(breach);
      assertTrue(
          RULES.stream().anyMatch(rule -> rule.evaluate(classes).hasViolation()), breach.getName());
    }
  }

  /** Read as bytecode, and never run. */
  static final class Breaches {
    static final class RealClock {
      final LongSupplier clock = System::nanoTime;
    }

    static final class UnseededRandomness {
      final int number = new Random().nextInt();
    }

    static final class OwnThread {
      final Thread thread = new Thread(() -> {});
    }

    static final class RealFile {
      byte[] read() throws IOException {
        return Files.readAllBytes(Path.of("file"));
      }
    }

    static final class SharedCounter {
      static int count;
    }

    private Breaches() {}
  }
}
