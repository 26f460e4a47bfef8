package io.landfall.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Timer;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.junit.jupiter.api.Test;

/// The arrows of ARCHITECTURE.md.
class ArchitectureTest {
    /// What each package under `io.landfall` may use of the others.
    private static final Map<String, List<String>> ARROWS = Map.ofEntries(
            entry("api", List.of()),
            entry("core", List.of()),
            entry("raft", List.of()),
            entry("storage", List.of()),
            entry("replication", List.of("raft")),
            entry("security", List.of()),
            entry("transact", List.of("api")),
            entry("server", List.of("api", "core", "replication", "security", "storage", "transact")),
            entry("client", List.of("api")),
            entry("junit", List.of("api", "client")),
            entry("local", List.of("api", "client")),
            entry("undo", List.of("api")),
            entry("backup", List.of("api", "core", "undo")),
            entry("bench", List.of("api", "client")),
            entry("ycsb", List.of("api", "client")),
            entry("checker", List.of("api")),
            entry("torture", List.of("api", "bench", "checker", "client", "local")),
            entry("simulator", List.of("api", "checker", "core", "replication", "server", "storage", "transact")),
            entry(
                    "cli",
                    List.of(
                            "api",
                            "backup",
                            "bench",
                            "checker",
                            "client",
                            "local",
                            "security",
                            "server",
                            "simulator",
                            "torture",
                            "undo")));

    private static final JavaClasses LANDFALL = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.landfall");

    @Test
    void arrowsPointOneWay() {
        classes()
                .should()
                .resideInAnyPackage(packages(ARROWS.keySet().stream()))
                .check(LANDFALL);
        ARROWS.forEach((module, allowed) -> noClasses()
                .that()
                .resideInAnyPackage(packages(Stream.of(module)))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(packages(
                        ARROWS.keySet().stream().filter(other -> !other.equals(module) && !allowed.contains(other))))
                .allowEmptyShould(true)
                .check(LANDFALL));
    }

    @Test
    void theServersPackagesFormNoCycle() {
        slices().matching("io.landfall.(**)")
                .should()
                .beFreeOfCycles()
                .check(LANDFALL.that(resideInAnyPackage("io.landfall.server..")));
    }

    @Test
    void coreUsesNoSocketThreadFileClockOrChance() {
        classes()
                .that()
                .resideInAPackage("io.landfall.core..")
                .should()
                .onlyDependOnClassesThat(resideInAnyPackage(
                                "io.landfall.core..",
                                "java.lang",
                                "java.lang.invoke",
                                "java.lang.runtime",
                                "java.nio",
                                "java.nio.charset",
                                "java.util",
                                "java.util.function",
                                "java.util.stream",
                                "org.jspecify..")
                        .or(belongToAnyOf(
                                Duration.class,
                                TimeUnit.class,
                                MessageDigest.class,
                                Deflater.class,
                                Inflater.class,
                                DataFormatException.class)))
                .check(LANDFALL);
        noClasses()
                .that()
                .resideInAPackage("io.landfall.core..")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, ThreadLocal.class, Runtime.class, Timer.class, Random.class, UUID.class)
                .orShould()
                .accessTargetWhere(DescribedPredicate.describe(
                        "the target is in System, other than arraycopy",
                        access -> access.getTargetOwner().isEquivalentTo(System.class)
                                && !access.getName().equals("arraycopy")))
                .orShould()
                .callMethod(Math.class, "random")
                .check(LANDFALL);
    }

    @Test
    void onlyReplicationKnowsTheRaftLibrary() {
        onlyThese("io.microraft..", "replication", "raft");
    }

    @Test
    void onlyStorageKnowsRocksDb() {
        onlyThese("org.rocksdb..", "storage");
    }

    private static void onlyThese(String library, String... modules) {
        noClasses()
                .that()
                .resideOutsideOfPackages(packages(Stream.of(modules)))
                .should()
                .dependOnClassesThat()
                .resideInAPackage(library)
                .check(LANDFALL);
    }

    private static String[] packages(Stream<String> modules) {
        return modules.map(module -> "io.landfall." + module + "..").toArray(String[]::new);
    }
}
