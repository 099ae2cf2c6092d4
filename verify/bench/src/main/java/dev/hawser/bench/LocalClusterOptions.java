package dev.hawser.bench;

import dev.hawser.bench.plan.Plan;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The shape of the cluster that a run starts for itself. */
final class LocalClusterOptions {
    private enum Placement {
        NEIGHBOURS,
        SPREAD
    }

    @Option(
            names = "--servers",
            paramLabel = "N",
            description = "Store servers, or 0 for 3, and 6 to lose a group or to add half.")
    private int servers;

    @Option(names = "--gateways", paramLabel = "N", description = "Gateways apart from the stores.")
    private int gateways;

    @Option(names = "--replicas", paramLabel = "N", description = "Replicas of each group: 1, 3 or 5. Default: 3.")
    private @Nullable Integer replicas;

    @Option(
            names = "--groups",
            paramLabel = "N",
            description = "Data groups. Default: one for each port, and 6 for a fault that needs several.")
    private @Nullable Integer groups;

    @Option(names = "--placement", paramLabel = "neighbours|spread", description = "As for 'hawser init'.")
    private Placement placement = Placement.NEIGHBOURS;

    // Off by default, as a cluster on loopback needs no security, and each client would need a token. It gains a trial
    // of rights and TLS; that gain was not measured. Turn it on to try those, or to measure as in production. One run
    // cost a tenth more of the servers' processor time and 1 to 2 ms at the median (journal/runs/0.2.0/cost-of-tls.md).
    @Option(names = "--secure", description = "Use TLS and tokens, with trial certificates.")
    private boolean secure;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every server. Repeatable.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--server-jvm", paramLabel = "OPTION", description = "An option for the servers' JVMs. Repeatable.")
    private List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--keep",
            paramLabel = "FOLDER",
            description = "Put the servers' data and logs here, and keep them.")
    private @Nullable Path folder;

    private int lateStores;

    /** Fills in what was left to the plan. On three stores, a group cannot lose its majority unless all do. */
    void suit(Plan plan) {
        boolean grows = plan.fault() == Plan.Fault.ADD_STORES;
        if (servers == 0) {
            servers = grows || plan.fault() == Plan.Fault.LOSE_GROUP ? 6 : 3;
        }
        if (grows
                || plan.fault() == Plan.Fault.LOSE_GROUP
                || plan.fault() == Plan.Fault.SLOW_SERVER
                || plan.fault() == Plan.Fault.MOVE_HOT_SHARE) {
            groups = Objects.requireNonNullElse(groups, 6);
        }
        if (plan.ports() > 1) {
            groups = Objects.requireNonNullElse(groups, plan.ports());
        }
        if (grows) {
            lateStores = servers / 2;
            // Processes are given only the first servers, whose work as gateways would hide what the stores do.
            gateways = gateways == 0 ? 2 : gateways;
        }
    }

    void addTheRest(LocalCluster cluster) {
        for (int i = 0; i < lateStores; i++) {
            cluster.addServer();
        }
    }

    int processes() {
        return servers + gateways;
    }

    LocalCluster start(WarmHeaps heaps) {
        ClusterPlan plan =
                ClusterPlan.servers(servers - lateStores).gateways(gateways).warmedUp();
        heaps.applyTo(plan);
        plan.jvmOptions(jvmOptions.toArray(String[]::new));
        if (replicas != null) {
            plan.replicas(replicas);
        }
        if (groups != null) {
            plan.groups(groups);
        }
        if (placement == Placement.SPREAD) {
            plan.spreadShares();
        }
        if (secure) {
            plan.secured();
        }
        settings.forEach(plan::setting);
        return folder == null ? LocalCluster.start(plan) : LocalCluster.start(folder, plan);
    }
}
