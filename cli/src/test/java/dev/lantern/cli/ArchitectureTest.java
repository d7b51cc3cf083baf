package dev.lantern.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.lantern.replication.journal.FileDisk;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.lantern");

  /** The code that the simulator runs, and whose behaviour a seed must therefore determine. */
  private static final DescribedPredicate<JavaClass> PROTOCOL_CODE =
      resideInAnyPackage(
              "dev.lantern.payments..",
              "dev.lantern.replication..",
              "dev.lantern.gateway.edge",
              "dev.lantern.gateway.dispatch",
              "dev.lantern.gateway.admission",
              "dev.lantern.common.health",
              "dev.lantern.common.rpc",
              "dev.lantern.common.runtime")
          .and(not(resideInAPackage("..proto")))
          .and(not(equivalentTo(FileDisk.class)));

  private static final String NONDETERMINISTIC_CLASSES =
      String.join(
          "|",
          "java\\.lang\\.Thread(\\$.*)?",
          "java\\.util\\.(Timer|IdentityHashMap|WeakHashMap)",
          "java\\.util\\.concurrent\\.(Executors|ExecutorService|ForkJoinPool|ThreadLocalRandom)",
          "java\\.util\\.concurrent\\.locks\\.LockSupport",
          "java\\.net\\..*Socket.*",
          "java\\.nio\\.channels\\..*",
          "java\\.nio\\.file\\.Files",
          "io\\.netty\\..*",
          "org\\.rocksdb\\..*",
          "dev\\.lantern\\.common\\.(node|transport|admin)\\..*");

  private static final String NONDETERMINISTIC_CALLS =
      String.join(
          "|",
          "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv)\\(.*",
          "java\\.lang\\.Math\\.random\\(\\)",
          "java\\.time\\.\\w+\\.(now|systemDefault|systemUTC)\\(.*",
          "java\\..*Random\\.<init>\\(\\)",
          "java\\.util\\.UUID\\.randomUUID\\(\\)",
          ".*\\.parallel(Stream)?\\(\\)");

  @ParameterizedTest(name = "{0} depends only on [{1}]")
  @CsvSource({
    "common, ''",
    "replication, common",
    "payments, common replication",
    "acquirer, common replication payments",
    "witness, common replication payments",
    "store, common replication payments",
    "gateway, common replication payments acquirer",
    "sandbox, common replication payments acquirer",
  })
  void moduleDependsOnlyOnLowerModules(String module, String allowedModules) {
    String[] allowedPackages =
        Arrays.stream((module + " " + allowedModules).split(" "))
            .map(name -> "dev.lantern." + name + "..")
            .toArray(String[]::new);

    noClasses()
        .that()
        .resideInAPackage("dev.lantern." + module + "..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.lantern..").and(not(resideInAnyPackage(allowedPackages))))
        .check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway", "payments"})
  void moduleHasNoPackageCycle(String module) {
    slices()
        .matching("dev.lantern." + module + ".(**)")
        .should()
        .beFreeOfCycles()
        // Generated messages embed each other, and contain no logic.
        .ignoreDependency(resideInAPackage("..proto"), resideInAPackage("..proto"))
        .check(CLASSES);
  }

  @Test
  void edgeUsesNoCodeOfTheGatewayProcess() {
    noClasses()
        .that()
        .resideInAPackage("dev.lantern.gateway.edge")
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.lantern.gateway..")
                .and(not(resideInAnyPackage("..edge", "..request", "..admission", "..proto"))))
        .check(CLASSES);
  }

  @Test
  void checkerSharesNoLogicWithProduct() {
    noClasses()
        .that()
        .resideInAPackage("dev.lantern.sandbox.verify..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "dev.lantern.payments..", "dev.lantern.replication..", "dev.lantern.acquirer..")
        .check(CLASSES);
  }

  @Test
  void protocolCodeUsesNoThreadsSocketsOrFiles() {
    noClasses()
        .that(PROTOCOL_CODE)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(NONDETERMINISTIC_CLASSES)
        .check(CLASSES);
  }

  @Test
  void protocolCodeReadsNoClockOrUnseededGenerator() {
    noClasses()
        .that(PROTOCOL_CODE)
        .should()
        .accessTargetWhere(
            describe(
                "the result differs between runs",
                access -> access.getTarget().getFullName().matches(NONDETERMINISTIC_CALLS)))
        .check(CLASSES);
  }

  @Test
  void protocolCodeHasNoStaticVariables() {
    fields()
        .that()
        .areStatic()
        .and()
        .areDeclaredInClassesThat(PROTOCOL_CODE)
        .should()
        .beFinal()
        .check(CLASSES);
  }
}
