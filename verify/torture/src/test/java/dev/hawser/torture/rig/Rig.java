package dev.hawser.torture.rig;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import dev.hawser.rig.Operator;
import dev.hawser.rig.Proxy;
import dev.hawser.server.admin.ClusterStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Real server processes behind a {@link Wiretap}, which the tests of one class share. Each test finds them whole. */
public final class Rig implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
    private final ClusterPlan plan;
    private final Wiretap wiretap = new Wiretap();
    private final Deque<AutoCloseable> belongings = new ArrayDeque<>();
    private @Nullable LocalCluster cluster;
    private int groups;

    public Rig(ClusterPlan plan) {
        this(plan, true);
    }

    private Rig(ClusterPlan plan, boolean tapped) {
        ClusterPlan small = plan.setting("threads.store", "1")
                .setting("threads.gateway", "1")
                .jvmOptions("-XX:TieredStopAtLevel=1");
        this.plan = tapped ? small.router(wiretap::route) : small;
    }

    /** The wiretap runs in the test's own process, whose pauses cut every link. A test that keeps that process busy does without it. */
    public static Rig withoutWiretap(ClusterPlan plan) {
        return new Rig(plan, false);
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        cluster = LocalCluster.start(plan);
        ClusterStatus status = awaitSettled();
        groups = status.groups().size() - 1;
        // A new share goes to the first group that has the fewest, so these get one group each.
        connect().create(shareNames());
        assertThat(awaitStatus(now -> now.shares() == groups).groups().subList(1, groups + 1))
                .allMatch(group -> group.shares() == 1);
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        cluster().startAll();
        awaitSettled();
    }

    @Override
    public void afterEach(ExtensionContext context) throws Exception {
        wiretap.heal();
        cluster().servers().forEach(ServerProcess::thaw);
        while (!belongings.isEmpty()) {
            belongings.pop().close();
        }
        if (context.getExecutionException().isPresent()) {
            cluster().servers().forEach(server -> System.err.println(server + " logged:\n" + server.logTail()));
        }
    }

    @Override
    public void afterAll(ExtensionContext context) {
        if (cluster != null) {
            cluster.close();
        }
        wiretap.close();
    }

    public static String shareIn(int group) {
        return "in-group/" + group;
    }

    /** Returns the names of the shares, of which each group has one. */
    public List<String> shareNames() {
        return IntStream.rangeClosed(1, groups).mapToObj(Rig::shareIn).toList();
    }

    public LocalCluster cluster() {
        return Objects.requireNonNull(cluster);
    }

    public ServerProcess server(int id) {
        return cluster().server(id);
    }

    public Wiretap wiretap() {
        return wiretap;
    }

    /** Closes something when the test ends. */
    public <T extends AutoCloseable> T own(T belonging) {
        belongings.push(belonging);
        return belonging;
    }

    public Hawser connect() {
        return connect(cluster().addresses());
    }

    /** Connects to these addresses, and never to any other. */
    public Hawser connect(String addresses) {
        return own(builder(addresses).deadline(Patience.LIMIT).connect());
    }

    /** Returns a line to a server that the test can break. */
    public Proxy lineTo(int server) {
        return own(new Proxy(server(server).address()));
    }

    public int leaderOf(int group) {
        return awaitSettled().groups().get(group).leader();
    }

    /** Returns the ids of the servers but the given ones. */
    public List<Integer> serversBut(Integer... ids) {
        return cluster().servers().stream()
                .map(ServerProcess::id)
                .filter(id -> !List.of(ids).contains(id))
                .toList();
    }

    /** Waits until every replica has caught up, and every leader is where it will stay. */
    public ClusterStatus awaitSettled() {
        return awaitSettled(status -> true);
    }

    public ClusterStatus awaitSettled(Predicate<ClusterStatus> condition) {
        return awaitStatus(status -> status.settled() && Operator.isWhole(status) && condition.test(status));
    }

    public ClusterStatus awaitStatus(Predicate<ClusterStatus> condition) {
        try (Hawser hawser = builder(cluster().addresses()).asOperator().connect()) {
            var operator = new Operator(hawser);
            return operator.await(Patience.LIMIT, condition)
                    .orElseThrow(() -> new AssertionError("The status stayed " + operator.lastAnswer()));
        }
    }

    private static HawserBuilder builder(String addresses) {
        return Hawser.builder(addresses).onlyGivenAddresses().connectTimeout(Patience.LIMIT);
    }
}
