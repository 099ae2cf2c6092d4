package dev.hawser.audit;

import dev.hawser.audit.client.Archivist;
import dev.hawser.audit.client.Cue;
import dev.hawser.audit.client.Endpoint;
import dev.hawser.audit.client.Flood;
import dev.hawser.audit.client.HarbourMaster;
import dev.hawser.audit.client.Probes;
import dev.hawser.audit.client.Quotas;
import dev.hawser.audit.client.ShipAgent;
import dev.hawser.audit.fault.Consoles;
import dev.hawser.audit.fault.Evidence;
import dev.hawser.audit.fault.Layout;
import dev.hawser.audit.fault.Mover;
import dev.hawser.audit.fault.ServerFaults;
import dev.hawser.audit.fault.Switchboard;
import dev.hawser.audit.record.Event.Condition;
import dev.hawser.audit.record.Recorder;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.rig.Diary;
import dev.hawser.rig.Fleet;
import dev.hawser.rig.Network;
import dev.hawser.rig.Network.Node;
import dev.hawser.rig.Waits;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One run: stocks a port, lets clients work in it through faults, settles up, and leaves a record in a folder. */
final class Audit {
    /**
     * @param faults the kinds of server fault to go through, again and again in random orders, until the duration is over
     * @param rush whether the clients keep one object hot throughout, and may take shortcuts
     * @param moves whether shares are moved between groups throughout
     * @param backups whether backups are taken throughout, and restored afterwards
     * @param typeScript the library that every second client uses, if not all use Java's
     * @param stormWriters how many connections write the hot object afterwards. If any do, an overload follows.
     * @param patience how long the cluster may take over anything once faults have ended
     */
    record Settings(
            long seed,
            Duration duration,
            int clients,
            List<ServerFaults.Kind> faults,
            boolean replacesServer,
            boolean rush,
            boolean moves,
            boolean backups,
            @Nullable Path typeScript,
            int stormWriters,
            Duration patience) {}

    private final Settings settings;
    private final Path folder;
    private final Recorder recorder;
    private final Evidence evidence;
    private final Random dice;
    private final Cue cue = new Cue();
    private volatile boolean faultsAreOver;

    Audit(Settings settings, Path folder, Recorder recorder, PrintWriter out) {
        this.settings = settings;
        this.folder = folder;
        this.recorder = recorder;
        this.evidence = new Evidence(recorder, new Diary(folder, out));
        this.dice = new Random(settings.seed);
    }

    /** Audits a cluster whose faults somebody else makes. Only the clients' faults are made here. */
    void runAgainst(Endpoint endpoint) throws IOException {
        HarbourMaster master = new HarbourMaster(endpoint, recorder, settings.patience);
        master.stock();
        try (Consoles consoles = consoles(client -> endpoint)) {
            work(
                    consoles,
                    endpoint,
                    List.of(consoles::killOne, consoles::freezeOne),
                    () -> Waits.sleepMillis(settings.duration.toMillis()));
        }
        settle(master, endpoint);
    }

    void runLocally(Layout layout) throws IOException {
        try (Network network = Network.ragged();
                LocalCluster cluster = LocalCluster.create(folder.resolve("cluster"), plan(layout, network))) {
            Switchboard switchboard = settings.rush ? new Switchboard(cluster, network, folder) : null;
            Fleet fleet = new Fleet(cluster, layout.servers());
            Optional<TrialSecurity> security = cluster.folder().security();
            Endpoint endpoint = new Endpoint(
                    cluster.addresses(),
                    "port/",
                    security.map(TrialSecurity::authority).orElse(null),
                    security.map(TrialSecurity::adminTokenFile).orElse(null));
            HarbourMaster master = new HarbourMaster(endpoint, recorder, settings.patience);
            master.stock();
            Probes probes = new Probes(endpoint, recorder);
            probes.limits();
            security.ifPresent(keys -> probes.rights(keys, folder.resolve("forger")));

            List<ServerProcess> founders = cluster.servers();
            Function<Node, Endpoint> proxied = client -> switchboard != null
                    ? endpoint.resolvedBy(switchboard.connect(client))
                    : endpoint.only(founders.stream()
                            .map(server -> network.route(client, Node.server(server.id()), server.address()))
                            .collect(Collectors.joining(",")));
            ServerFaults faults = new ServerFaults(
                    cluster,
                    fleet,
                    layout,
                    network,
                    endpoint,
                    evidence,
                    new Random(dice.nextLong()),
                    settings.patience);
            Archivist archivist = new Archivist(endpoint, folder.resolve("backups"), recorder, cue, settings.patience);
            Runnable inflict = () -> evidence.during(Condition.FAULTS_KNOWN, "from now on", () -> inflictAll(faults));
            try (Consoles consoles = consoles(proxied)) {
                work(consoles, endpoint, clientFaults(consoles, network, founders), () -> {
                    Mover mover = new Mover(
                            endpoint,
                            settings.moves ? layout.groups() : 0,
                            evidence,
                            cue,
                            new Random(settings.seed),
                            settings.patience);
                    try (mover) {
                        if (settings.backups) {
                            archivist.backUpDuring(inflict, new Random(settings.seed));
                        } else {
                            inflict.run();
                        }
                    }
                });
            }
            if (switchboard != null) {
                evidence.say("shortcuts dialled: " + (layout.secured() ? "hidden by TLS" : switchboard.shortcuts()));
            }
            settle(master, endpoint);
            faults.countSurvivors();
            if (settings.backups) {
                evidence.say("restoring the backups");
                archivist.restoreAll();
            }
        }
        if (layout.secured()) {
            evidence.say("using up the sessions and the memory of a second cluster");
            Quotas.probe(folder.resolve("small-cluster"), recorder, settings.patience);
        }
    }

    private Consoles consoles(Function<Node, Endpoint> endpoints) {
        return new Consoles(
                endpoints, folder, evidence, new Random(dice.nextLong()), settings.rush, settings.typeScript);
    }

    private List<Runnable> clientFaults(Consoles consoles, Network network, List<ServerProcess> servers) {
        List<Node> nodes = Node.of(servers);
        List<Runnable> faults = new ArrayList<>(List.of(
                () -> consoles.cutOne(network, nodes, true),
                consoles::killOne,
                () -> consoles.cutOne(network, nodes, false),
                consoles::freezeOne));
        if (settings.rush) {
            faults.add(() -> consoles.stutter(network, nodes));
        }
        faults.add(() -> consoles.slowOne(network));
        return faults;
    }

    private static ClusterPlan plan(Layout layout, Network network) {
        ClusterPlan plan = ClusterPlan.servers(layout.servers())
                .replicas(layout.replicas())
                .groups(layout.groups())
                .zones(layout.zones())
                .setting("threads.store", "2")
                .setting("threads.gateway", "1")
                .jvmOptions("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")
                .router(network.router());
        return layout.secured() ? plan.secured() : plan;
    }

    private void work(Consoles consoles, Endpoint endpoint, List<Runnable> clientFaults, Runnable serverFaults) {
        consoles.start(settings.clients, settings.patience);
        evidence.say("the clients are at work");
        Thread tormentor = Waits.inBackground("client faults", () -> {
            Waits.sleepMillis(2000);
            for (int n = 0; !faultsAreOver; n++) {
                clientFaults.get(n % clientFaults.size()).run();
                Waits.sleepMillis(3000);
            }
        });
        ShipAgent agent = new ShipAgent(endpoint, recorder, cue, new Random(settings.seed), settings.patience);
        try (agent) {
            serverFaults.run();
        } finally {
            faultsAreOver = true;
            Waits.join(List.of(tormentor));
        }
        evidence.say("no more faults");
        consoles.recoverAndStop(settings.patience);
    }

    private void inflictAll(ServerFaults faults) {
        long startNanos = System.nanoTime();
        List<ServerFaults.Kind> left = new ArrayList<>();
        while (System.nanoTime() - startNanos < settings.duration.toNanos()) {
            if (left.isEmpty()) {
                left.addAll(settings.faults);
                Collections.shuffle(left, dice);
            }
            Waits.sleepMillis(2000 + dice.nextInt(5000));
            faults.countSurvivors();
            cue.give();
            if (!faults.inflict(left.remove(0))) {
                return;
            }
        }
        if (settings.replacesServer) {
            Waits.sleepMillis(5000);
            faults.replaceServer();
        }
    }

    private void settle(HarbourMaster master, Endpoint endpoint) throws IOException {
        if (settings.stormWriters > 0) {
            evidence.say(settings.stormWriters + " connections write one object");
            master.storm(settings.stormWriters);
            evidence.say("overloading one object");
            new Flood(endpoint, recorder, settings.patience).run();
        }
        evidence.say("resolving, and reading the final state");
        master.resolve(Recorder.readAll(folder));
        master.takeInventory();
    }
}
