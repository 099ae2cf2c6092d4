package dev.hawser.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.hawser.client.Connector;
import dev.hawser.replication.world.FileDisk;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToServer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the layering, and the rule that lets the simulation run the code that ships. This module sees all that ships. */
class ArchitectureTest {
    private static final JavaClasses HAWSER = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.hawser");

    private static final String[] KERNEL = {"dev.hawser.kernel.."};
    private static final String[] NET = {"dev.hawser.net.."};
    private static final String[] CLIENT = {"dev.hawser", "dev.hawser.client.."};
    private static final String[] REPLICATION = {"dev.hawser.replication.."};
    private static final String[] SERVER = {"dev.hawser.server.."};
    private static final String HOST = "dev.hawser.server.host..";
    private static final String SAFETY = "dev.hawser..safety..";

    /** The record of the votes that the safety rules have given. */
    private static final String LEDGER = "dev.hawser.server.store.ledger..";

    private static final Pattern RULINGS = Pattern.compile(String.join(
            "|",
            ".*\\.Vote\\$\\w+\\.<init>.*",
            ".*\\.store\\.log\\.(Batch(\\$Header)?|Command\\$(Validate|Committed|Prepare|Reach|Commit|Abort|Raise))\\.<init>.*",
            ".*\\.ClosedTimes\\.of\\(.*",
            ".*\\.(ToLane\\$Fenced|Findings\\$Outcome)\\.<init>.*",
            ".*\\.Ledger\\.(record|raise).*"));

    /** The API package, Connector and FileDisk are where a client and a replica meet the real world. */
    private static final DescribedPredicate<JavaClass> PROTOCOL_CODE = resideInAnyPackage(
                    "dev.hawser.kernel..", "dev.hawser.client..", "dev.hawser.replication..", "dev.hawser.server..")
            .and(DescribedPredicate.not(resideInAnyPackage(HOST).or(belongToAnyOf(Connector.class, FileDisk.class))));

    private static final Pattern REAL_WORLD = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv|getProperty)\\(.*",
            "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
            "java\\.lang\\.Math\\.random\\(\\)",
            "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
            "java\\.util\\.UUID\\.randomUUID\\(\\)",
            "java\\.(security\\.SecureRandom|util\\.concurrent\\.ThreadLocalRandom)\\..*",
            "java\\.lang\\.Thread\\.(<init>|start|sleep)\\(.*",
            "java\\.util\\.concurrent\\.(Executors|ForkJoinPool|\\w*ThreadPoolExecutor)\\..*",
            "java\\.util\\.concurrent\\.CompletableFuture\\.(orTimeout|completeOnTimeout|delayedExecutor)\\(.*",
            ".*\\.parallel(Stream)?\\(\\)",
            "java\\.nio\\.(file\\.Files|channels\\.\\w*Channel)\\..*",
            "java\\.net\\.(\\w*Socket|InetAddress)\\..*",
            "(io\\.netty|dev\\.hawser\\.net)\\..*"));

    @Test
    void eachLayerUsesOnlyThoseBelowIt() {
        layer(KERNEL);
        layer(NET, KERNEL);
        layer(CLIENT, KERNEL, NET);
        layer(REPLICATION, KERNEL);
        layer(SERVER, KERNEL, NET, REPLICATION, CLIENT);
        noClasses()
                .that()
                .resideInAnyPackage(SERVER)
                .and()
                .resideOutsideOfPackages("dev.hawser.server.host.http", "dev.hawser.server.host.imports")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(CLIENT)
                .check(HAWSER);
    }

    /** Java 17 has no switch over types, so the compiler does not notice a message that nobody takes. */
    @Test
    void eachMailboxHasARuleForEveryKindOfItsMessages() {
        assertEveryKindIsTaken(ToGroup.class, "store.StoreGroup", "store.leader.Leader");
        assertEveryKindIsTaken(ToServer.class, "ServerMailbox");
        assertEveryKindIsTaken(ToHub.class, "gateway.hub.Hub", "gateway.hub.FollowedGroup");
        assertEveryKindIsTaken(ToLane.class, "gateway.sessions.Lane");
    }

    private static void assertEveryKindIsTaken(Class<?> messages, String... receivers) {
        Stream<Class<?>> taken = Stream.of(receivers)
                .flatMap(receiver -> HAWSER.get("dev.hawser.server." + receiver).getInstanceofChecks().stream())
                .map(check -> check.getRawType().reflect());
        assertThat(taken).contains(messages.getPermittedSubclasses());
    }

    @Test
    void theGatewayAndTheStoreMeetOnlyThroughMessages() {
        keepApart("dev.hawser.server.gateway..", "dev.hawser.server.store..");
        keepApart("dev.hawser.server.store..", "dev.hawser.server.gateway..");
    }

    @Test
    void onlyReplicationKnowsTheRaftLibrary() {
        noClasses()
                .that()
                .resideOutsideOfPackages(REPLICATION)
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.microraft..")
                .check(HAWSER);
    }

    /** The default factory lies in such a package too, but the library's public interfaces name it as the one to use. */
    @Test
    void nothingUsesTheRaftLibrarysInternals() {
        noClasses()
                .should()
                .dependOnClassesThat(resideInAnyPackage("io.microraft..impl..")
                        .and(DescribedPredicate.not(JavaClass.Predicates.simpleName("DefaultRaftModelFactory"))))
                .check(HAWSER);
        noClasses()
                .that()
                .resideInAPackage("dev.hawser.replication..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.lang.reflect..")
                .check(HAWSER);
    }

    @Test
    void protocolCodeIsHandedItsWorld() {
        noClasses()
                .that(PROTOCOL_CODE)
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "clocks, randomness, threads, files or sockets",
                        access -> REAL_WORLD
                                        .matcher(access.getTarget().getFullName())
                                        .matches()
                                && !isLookUpByIdentity(access)))
                .orShould()
                .dependOnClassesThat()
                .resideInAPackage(HOST)
                .check(HAWSER);
    }

    @Test
    void protocolCodeHasNoStaticVariables() {
        fields().that()
                .areStatic()
                .and()
                .areDeclaredInClassesThat(PROTOCOL_CODE)
                .should()
                .beFinal()
                .check(HAWSER);
    }

    @Test
    void safetyRulesHaveNoClockAndNoTunable() {
        noClasses()
                .that()
                .resideInAPackage(SAFETY)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(
                        ".*\\.(Loop|Timer|Micros|ClusterClock|GroupContext|Routes|\\w*Settings)|java\\.time\\..*|.*RandomGenerator")
                .check(HAWSER);
    }

    /** Policy may ask for a no to be logged, and may suggest a time. All else that is here would let it break a promise. */
    @Test
    void onlySafetyRulesVoteFixATimeOrNameAnOutcome() {
        noClasses()
                .that(resideInAnyPackage(SERVER).and(DescribedPredicate.not(resideInAnyPackage(SAFETY, LEDGER))))
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "a vote, a decision, a batch's time, a closed time or an outcome is made, other than by decoding it",
                        access -> RULINGS.matcher(access.getTarget().getFullName())
                                        .matches()
                                && !access.getTargetOwner()
                                        .getName()
                                        .startsWith(access.getOriginOwner()
                                                .getName()
                                                .replaceFirst("Codec$", ""))))
                .check(HAWSER);
    }

    /** WeakIdentityMap only finds an instance, and cannot be iterated over, so no answer depends on a hash. */
    private static boolean isLookUpByIdentity(JavaAccess<?> access) {
        return access.getOriginOwner().getName().equals("dev.hawser.client.mapping.WeakIdentityMap")
                && access.getName().equals("identityHashCode");
    }

    private static void layer(String[] own, String[]... below) {
        String[] allowed = Stream.concat(Stream.of(own), Stream.of(below).flatMap(Stream::of))
                .toArray(String[]::new);
        classes()
                .that()
                .resideInAnyPackage(own)
                .should()
                .onlyDependOnClassesThat(
                        resideInAnyPackage(allowed).or(DescribedPredicate.not(resideInAnyPackage("dev.hawser.."))))
                .check(HAWSER);
    }

    private static void keepApart(String from, String to) {
        noClasses()
                .that()
                .resideInAPackage(from)
                .should()
                .dependOnClassesThat()
                .resideInAPackage(to)
                .check(HAWSER);
    }
}
