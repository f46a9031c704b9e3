package dev.understudy.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** The code that keeps the recovery rules can be read, and reused, without the rest of a node. */
class ReplicaLayersTest {
  private static final String REPLICA = "dev.understudy.node.replica";

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(REPLICA);

  @Test
  void theProtocolKnowsNeitherCallsNorAdmissionNorCatchUpNorDueWork() {
    noClasses()
        .that()
        .resideInAnyPackage(
            REPLICA + ".protocol",
            REPLICA + ".membership",
            REPLICA + ".divergence",
            REPLICA + ".health")
        .and()
        // Its job is to put configurations and calls into one queue.
        .haveNameNotMatching(".*\\.FailoverBacklog(\\$.*)?")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(REPLICA, REPLICA + ".admission", REPLICA + ".catchup", REPLICA + ".due")
        .check(CLASSES);
  }

  @Test
  void theProtocolRunsNoCallOnAState() {
    noClasses()
        .that()
        .resideInAPackage(REPLICA + ".protocol")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("dev\\.understudy\\.(state\\.PartitionState|protocol\\.CallMessage).*")
        .check(CLASSES);
  }

  /** A partition's indexes need not be those of the log that holds its entries. */
  @Test
  void onlyLedPartitionTellsAPartitionsIndexesFromTheLog() {
    noClasses()
        .that()
        .haveNameMatching(".*\\.replica\\.(Writes|Reads|due\\.\\w+|admission\\.\\w+)(\\$.*)?")
        .should()
        .accessTargetWhere(
            describe(
                "the target is a replica's log, state, number or position",
                access ->
                    access
                        .getTarget()
                        .getFullName()
                        .matches(
                            ".*\\.protocol\\.(Replica\\.(log|state|partition|commitIndex\\(\\))"
                                + "|Primary\\.(firstIndex|append)\\(.*)")))
        .check(CLASSES);
  }
}
