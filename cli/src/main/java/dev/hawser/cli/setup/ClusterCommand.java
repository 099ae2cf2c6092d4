package dev.hawser.cli.setup;

import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.launch.ClusterFolder;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        header = "Start or stop a cluster on this machine.",
        subcommands = {ClusterCommand.Up.class, ClusterCommand.Down.class})
public final class ClusterCommand {

    private ClusterCommand() {}

    @Command(
            name = "up",
            header = "Start a local cluster, each server a process of its own, and leave it running.",
            description = "If the folder holds a cluster already, this starts those of its servers that are not"
                    + " running, and the options for a new cluster are refused.")
    static final class Up extends PrintingCommand {
        @Option(names = "--folder", paramLabel = "FOLDER", description = "Where configurations, data and logs go.")
        private Path path = Path.of(ConnectOptions.LOCAL_FOLDER);

        @ArgGroup(validate = false, heading = "%nFor a new cluster:%n")
        private @Nullable Shape shape;

        @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An option for the servers' JVMs.")
        private String @Nullable [] jvmOptions;

        @Override
        public Integer call() {
            var folder = new ClusterFolder(path.toAbsolutePath().normalize());
            ClusterPlan plan = Objects.requireNonNullElseGet(shape, Shape::new).toPlan();
            if (folder.ids().isEmpty()) {
                ClusterFolder.create(folder.path(), plan);
            } else if (shape != null) {
                throw new IllegalArgumentException(path + " holds a cluster already. Start it without those options,"
                        + " or remove it with 'hawser cluster down --delete'.");
            }
            LocalCluster cluster =
                    LocalCluster.detached(folder, jvmOptions == null ? plan : plan.jvmOptions(jvmOptions));
            startOrUndo(cluster);
            for (ServerProcess server : cluster.servers()) {
                out().printf("%s: pid %d, metrics at %s/metrics%n", server, server.pid(), server.monitor());
            }
            out().printf("Ready. Connect to %s. Data and logs are in %s.%n", cluster.addresses(), path);
            folder.security()
                    .ifPresent(security -> out().printf(
                                    "Clients need --trust %s --token-file %s%n",
                                    security.authority(), security.adminTokenFile()));
            return 0;
        }

        private static void startOrUndo(LocalCluster cluster) {
            List<ServerProcess> stopped = cluster.servers().stream()
                    .filter(server -> !server.isAlive())
                    .toList();
            try {
                cluster.startAll();
            } catch (RuntimeException failure) {
                stopped.forEach(ServerProcess::kill);
                throw failure;
            }
        }
    }

    static final class Shape {
        @Option(
                names = "--servers",
                paramLabel = "N",
                description = "Servers that are both store and gateway. By default 3.")
        private int servers = 3;

        @Option(
                names = "--replicas",
                paramLabel = "N",
                description = "1, 3 or 5. By default 3, if the servers suffice.")
        private @Nullable Integer replicas;

        @Option(names = "--groups", paramLabel = "N", description = "Data groups. By default 1.")
        private @Nullable Integer groups;

        @Option(names = "--gateways", paramLabel = "N", description = "Servers that are only gateways.")
        private int gateways;

        @Option(names = "--port", paramLabel = "PORT", description = "The first port, by default 7400; 0 for any free.")
        private int port = 7400;

        // Off by default, as a cluster on loopback needs no security, and each client would need a token. It gains a
        // trial of rights and TLS; that gain was not measured. Turn it on to try those, or to measure as in production.
        // One run cost a tenth more of the servers' processor time and 1 to 2 ms at the median
        // (journal/runs/0.2.0/cost-of-tls.md).
        @Option(names = "--secure", description = "Use TLS and tokens, with trial certificates.")
        private boolean secure;

        @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every server.")
        private @Nullable Map<String, String> settings;

        ClusterPlan toPlan() {
            ClusterPlan plan = ClusterPlan.servers(servers).gateways(gateways).firstPort(port);
            Optional.ofNullable(replicas).ifPresent(plan::replicas);
            Optional.ofNullable(groups).ifPresent(plan::groups);
            Optional.ofNullable(settings).ifPresent(given -> given.forEach(plan::setting));
            return secure ? plan.secured() : plan;
        }
    }

    @Command(name = "down", header = "Stop the local cluster. Its data stays, unless --delete is given.")
    static final class Down extends PrintingCommand {
        @Option(names = "--folder", paramLabel = "FOLDER", description = "The folder that 'cluster up' used.")
        private Path path = Path.of(ConnectOptions.LOCAL_FOLDER);

        @Option(names = "--delete", description = "Also delete the cluster, with all its data.")
        private boolean delete;

        @Override
        public Integer call() {
            var folder = new ClusterFolder(path.toAbsolutePath().normalize());
            if (folder.ids().isEmpty()) {
                out().println("There is no cluster in " + path + ".");
                return 0;
            }
            // Nobody is left to hand over to, and whatever was confirmed is on disk.
            LocalCluster.detached(folder, ClusterPlan.servers(1)).close();
            if (delete) {
                folder.delete();
            }
            out().println(delete ? "Stopped and deleted." : "Stopped. The data is still in " + path + ".");
            return 0;
        }
    }
}
