package turntable.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

@ToleratesPauses
class ModuleDependenciesTest {
  private static final List<String> TOP_DOWN =
      List.of(
          "demo",
          "cli",
          "adoption",
          "iceberg",
          "control",
          "proxy",
          "engine",
          "metadata",
          "controlapi",
          "engineapi",
          "rewrite",
          "dialectb",
          "table",
          "lake",
          "parquet",
          "kernel",
          "s3",
          "blob",
          "catalog",
          "sql",
          "net");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("turntable");

  @Test
  void dependenciesPointDownOnly() {
    for (int i = 1; i < TOP_DOWN.size(); i++) {
      forbid(TOP_DOWN.get(i), TOP_DOWN.subList(0, i));
    }
  }

  @Test
  void proxyKnowsNoEngineAndNoDataFile() {
    forbid("proxy", List.of("engine", "dialectb", "table", "lake", "s3", "blob"));
  }

  @Test
  void aRunningStatementCannotReachItsSession() {
    noClasses()
        .that()
        .resideInAnyPackage("turntable.proxy.execution..", "turntable.proxy.trigger..")
        .should()
        .dependOnClassesThat()
        .haveFullyQualifiedName("turntable.proxy.session.Session")
        .check(CLASSES);
  }

  @Test
  void blackBoxToolsShareNoCodeWithTheProduct() {
    forbid("bench", TOP_DOWN);
    forbid("client", TOP_DOWN);
  }

  @Test
  void theProductKnowsNoLoadGenerator() {
    TOP_DOWN.stream().skip(1).forEach(module -> forbid(module, List.of("bench")));
  }

  /**
   * An engine that scans a lake's files must not wait for Iceberg's readers of metadata to load.
   */
  @Test
  void aLakesScanUsesOnlyIcebergsHash() {
    noClasses()
        .that()
        .resideInAPackage("turntable.lake")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("org\\.apache\\.(avro|iceberg)\\.(?!util\\.BucketUtil).*")
        .check(CLASSES);
  }

  @Test
  void icebergKnowsNoProxy() {
    forbid("iceberg", List.of("proxy"));
  }

  @Test
  void packagesFormNoNewCycle() throws IOException {
    SliceRule rule = slices().matching("turntable.(**)").should().beFreeOfCycles();
    for (String line : Files.readAllLines(Path.of("src/test/package-cycles.txt"))) {
      if (!line.startsWith("#")) {
        String[] ends = line.split(" -> ", -1);
        rule =
            rule.ignoreDependency(
                resideInAPackage("turntable." + ends[0]), resideInAPackage("turntable." + ends[1]));
      }
    }
    rule.check(CLASSES);
  }

  private static void forbid(String module, List<String> others) {
    noClasses()
        .that()
        .resideInAPackage("turntable." + module + "..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            others.stream().map(other -> "turntable." + other + "..").toArray(String[]::new))
        .allowEmptyShould(true)
        .check(CLASSES);
  }
}
