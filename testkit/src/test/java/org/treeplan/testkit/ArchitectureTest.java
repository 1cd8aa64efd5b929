package org.treeplan.testkit;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.PlanSet;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("org.treeplan");
  private static final String[] DETERMINISTIC_PACKAGES = {
    "org.treeplan.core..", "org.treeplan.protocol.."
  };

  @Test
  void moduleDependenciesPointOneWay() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("core")
        .definedBy("org.treeplan.core..")
        .layer("protocol")
        .definedBy("org.treeplan.protocol..")
        .layer("migration")
        .definedBy("org.treeplan.migration..")
        .layer("node")
        .definedBy("org.treeplan.node..")
        .layer("cli")
        .definedBy("org.treeplan.cli..")
        .layer("testkit")
        .definedBy("org.treeplan.testkit..")
        .whereLayer("core")
        .mayNotAccessAnyLayer()
        .whereLayer("protocol")
        .mayOnlyAccessLayers("core")
        .whereLayer("migration")
        .mayOnlyAccessLayers("core", "protocol")
        .whereLayer("node")
        .mayOnlyAccessLayers("core", "protocol", "migration")
        .whereLayer("cli")
        .mayOnlyAccessLayers("core", "protocol", "node")
        .check(CLASSES);
  }

  @Test
  void onlyTheUpgradeHooksUseTheMigrationModule() {
    noClasses()
        .that()
        .resideOutsideOfPackages("org.treeplan.migration..", "org.treeplan.node.upgrade..")
        .and()
        .haveNameNotMatching(
            "org\\.treeplan\\.node\\.(process\\.LedgerProcess|plans\\.PlanStore|raft\\.Envelope)")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.treeplan.migration..")
        .check(CLASSES);
  }

  @Test
  void frozenCodeUsesNoCurrentRules() {
    noClasses()
        .that()
        .resideInAPackage("org.treeplan.migration.frozen..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "org\\.treeplan\\.(core\\.(optimize|search)|protocol\\.(?!schema|runtime|ledger\\.AppendBuffer)).*")
        .check(CLASSES);
  }

  @Test
  void historyCheckerUsesNoProductCode() {
    noClasses()
        .that()
        .resideInAPackage("org.treeplan.testkit.history..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("org\\.treeplan\\.(?!testkit\\.history\\.).*")
        .check(CLASSES);
  }

  @Test
  void coreUsesOnlyTheJdk() {
    noClasses()
        .that()
        .resideInAPackage("org.treeplan.core..")
        .should()
        .dependOnClassesThat()
        .resideOutsideOfPackages("org.treeplan.core..", "java..", "org.jspecify..")
        .check(CLASSES);
  }

  @Test
  void protocolPerformsNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(net\\..*|nio\\.(file|channels)\\..*|io\\.\\w*File\\w*|lang\\.Process\\w*)")
        .check(CLASSES);
  }

  @Test
  void protocolStartsNoThreads() {
    assertNoAccessMatches(
        "java\\.lang\\.Thread\\..*|java\\.util\\.Timer\\..*"
            + "|java\\.util\\.concurrent\\.(Executors|\\w*Pool\\w*)\\..*"
            + "|java\\..*\\.(parallel\\w*|delayedExecutor|orTimeout)\\(.*"
            + "|java\\..*Async\\((?!.*Executor).*");
  }

  @Test
  void protocolReadsNoSystemClock() {
    assertNoAccessMatches(
        "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(\\)|java\\.time\\.\\w+\\.(now|system\\w*)\\(.*");
  }

  @Test
  void protocolUsesOnlyInjectedRandomness() {
    assertNoAccessMatches(
        "java\\..*Random\\.(<init>|current)\\(\\)|java\\..*\\.random(UUID)?\\(\\)");
  }

  @Test
  void onlyCodeOfTheOwningAgentDependsOnPlanSets() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "org.treeplan.core.plan..",
            "org.treeplan.protocol.member..",
            "org.treeplan.protocol.host..",
            "org.treeplan.protocol.model..",
            "org.treeplan.migration",
            "org.treeplan.migration.frozen.host..",
            "org.treeplan.node.upgrade..",
            "org.treeplan.node.plans..",
            "org.treeplan.node.hostapi..",
            "org.treeplan.cli..",
            "org.treeplan.testkit..")
        .and()
        .haveNameNotMatching("org\\.treeplan\\.core\\.optimize\\.\\w*Chooser.*")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(PlanSet.class)
        .check(CLASSES);
  }

  private static void assertNoAccessMatches(String signaturePattern) {
    DescribedPredicate<JavaAccess<?>> matches =
        DescribedPredicate.describe(
            "target matches " + signaturePattern,
            access -> access.getTarget().getFullName().matches(signaturePattern));
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .accessTargetWhere(matches)
        .check(CLASSES);
  }
}
