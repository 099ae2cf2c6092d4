package dev.hawser.tools;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** A check that shares code with what it checks can share its mistakes too. */
class IndependenceTest {
    private static final JavaClasses HAWSER = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.hawser");

    private static final String API = "dev.hawser";
    private static final String LAUNCH = "dev.hawser.launch..";

    @Test
    void theCheckerSharesNothingWithWhatItJudges() {
        usesOnly("dev.hawser.checker..");
    }

    @Test
    void tortureAndAuditShareTheRigAndNothingElse() {
        String[] product = {API, LAUNCH, "dev.hawser.kernel..", "dev.hawser.net..", "dev.hawser.server.."};
        usesOnly("dev.hawser.rig..", product);
        // The audit names the main classes of the server and of the command, to start them as processes.
        usesOnly(
                "dev.hawser.audit..",
                API,
                LAUNCH,
                "dev.hawser.rig..",
                "dev.hawser.server.admin",
                "dev.hawser.server.host",
                "dev.hawser.cli");
        usesOnly("dev.hawser.audit.judge..", API, "dev.hawser.audit..");
    }

    @Test
    void benchmarksAndTheDemoUseOnlyThePublicApi() {
        usesOnly("dev.hawser.bench..", API, LAUNCH);
        usesOnly("dev.hawser.demo..", API, LAUNCH, "dev.hawser.bench..");
    }

    private static void usesOnly(String own, String... others) {
        classes()
                .that()
                .resideInAPackage(own)
                .should()
                .onlyDependOnClassesThat(resideInAnyPackage(own)
                        .or(resideInAnyPackage(others))
                        .or(resideOutsideOfPackage("dev.hawser..")))
                .check(HAWSER);
    }
}
