package dev.hawser.simulation.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.Server;
import dev.hawser.server.ServerSettings;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.Usage;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.Releases;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.copy.DirectoryFile;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.host.local.BareWorld;
import dev.hawser.server.placement.ReplicaReport;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Meshes;
import dev.hawser.simulation.world.Network;
import dev.hawser.simulation.world.SimulatedDisk;
import dev.hawser.simulation.world.SimulatedProcess;
import dev.hawser.simulation.world.Timeline;
import dev.hawser.simulation.world.Weather;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Simulated store servers, and an operator who runs them. Each call runs the simulation until it has its answer. */
final class Site {
    private static final long PATIENCE_MICROS = Micros.ofSeconds(60);

    final Timeline timeline = new Timeline(null);
    final Network network;
    private final Dice dice;
    private final Meshes meshes;
    private final Loop operator;
    private final Map<Integer, Member> members = new TreeMap<>();
    private final Map<Integer, SimulatedDisk> disks = new TreeMap<>();
    private final Map<Integer, Running> running = new TreeMap<>();

    /** By server, the size from which Raft's messages to it are lost. */
    private final Map<Integer, Integer> starved = new TreeMap<>();

    /** The servers to and from which only small packets get through. */
    private final Set<Integer> badlyLinked = new TreeSet<>();

    private record Starving(Mesh mesh, Map<Integer, Integer> starved, Set<Integer> badlyLinked) implements Mesh {
        @Override
        public boolean hasBadPathTo(int server) {
            return badlyLinked.contains(server) || badlyLinked.contains(self());
        }

        @Override
        public int self() {
            return mesh.self();
        }

        @Override
        public void send(Mailbox to, byte[] message) {
            if (to.kind() != Mailbox.Kind.RAFT
                    || message.length < starved.getOrDefault(to.server(), Integer.MAX_VALUE)) {
                mesh.send(to, message);
            }
        }

        @Override
        public void open(Mailbox.Kind kind, int number, Loop loop, Receiver receiver) {
            mesh.open(kind, number, loop, receiver);
        }

        @Override
        public void close(Mailbox.Kind kind, int number) {
            mesh.close(kind, number);
        }
    }

    private record Running(SimulatedProcess process, Server server) {}

    Site(long seed) {
        dice = new Dice(seed);
        network = new Network(timeline, dice.fork(), Weather.calm(500));
        meshes = new Meshes(network);
        operator = newProcess("operator").newLoop("main", 10);
    }

    /** Founds a cluster on server 1, with a server in each zone given, and waits until it has settled. */
    static Site running(long seed, int replicas, int groups, String... zones) {
        var site = new Site(seed);
        for (String zone : zones) {
            site.install(site.members.size() + 1, zone);
        }
        site.found(1, new Founding(77, site.members(), replicas, groups));
        site.members.keySet().forEach(site::start);
        site.settle();
        return site;
    }

    static Site running(int replicas, int groups, String... zones) {
        return running(1, replicas, groups, zones);
    }

    static Site ofThree() {
        return running(3, 6, "", "", "");
    }

    List<Member> members() {
        return List.copyOf(members.values());
    }

    /** Starts a new server with an empty disk. */
    void add(int id, String zone) {
        install(id, zone);
        start(id);
    }

    void makeGatewayOnly(int id) {
        members.put(id, new Member(id, host(id) + ":7400", false, true, ""));
    }

    void found(int id, Founding founding) {
        try {
            Server.found(disk(id).mount(newProcess("init")), founding);
        } catch (IOException failure) {
            throw new AssertionError(failure);
        }
    }

    void start(int id) {
        SimulatedProcess process = newProcess(host(id));
        var world = new BareWorld(
                name -> process.newLoop(name, 100),
                new Starving(meshes.join(id, process), starved, badlyLinked),
                disk(id).mount(process),
                new Usage(1, 2));
        ServerSettings settings = ServerSettings.of(Objects.requireNonNull(members.get(id)), List.of(1, 2, 3))
                .withReplication(ReplicationSettings.tiny());
        try {
            running.put(id, new Running(process, Server.start(settings, world, Authenticator.ALLOW_ALL)));
        } catch (IOException failure) {
            throw new AssertionError(failure);
        }
    }

    void crash(int... ids) {
        for (int id : ids) {
            Objects.requireNonNull(running.remove(id)).process().vanish();
            disk(id).losePower();
        }
    }

    void stop(int id) {
        await(server(id).stop());
        crash(id);
    }

    void failDisk(int id) {
        disk(id).setAilment(SimulatedDisk.Ailment.FULL);
    }

    void wipe(int id) {
        disks.put(id, new SimulatedDisk(dice.fork()));
    }

    void swapDisks(int one, int other) {
        SimulatedDisk first = disk(one);
        disks.put(one, disk(other));
        disks.put(other, first);
    }

    void putDisk(int id, SimulatedDisk disk) {
        disks.put(id, disk);
    }

    /** Returns the server's folder, as a tool sees it. */
    Disk folder(int id) {
        return disk(id).mount(newProcess("tool"));
    }

    Directory savedDirectory(int id) throws IOException {
        return Objects.requireNonNull(new DirectoryFile(disk(id).mount(newProcess("tool"))).load());
    }

    /** Makes a folder that has only been founded look like an earlier release's. */
    void backdate(int id, Releases releases) throws IOException {
        Directory first = savedDirectory(id);
        wipe(id);
        saveDirectory(
                id,
                new Directory(
                        first.cluster(),
                        first.secret(),
                        first.placement(),
                        first.history(),
                        first.provenance(),
                        first.layout(),
                        first.shares(),
                        first.readOnly(),
                        releases,
                        first.revocations(),
                        first.indexes(),
                        first.colocations(),
                        first.quotas()));
    }

    void saveDirectory(int id, Directory directory) throws IOException {
        new DirectoryFile(disk(id).mount(newProcess("tool"))).save(directory);
    }

    Server server(int id) {
        return Objects.requireNonNull(running.get(id)).server();
    }

    SimulatedProcess process(int id) {
        return Objects.requireNonNull(running.get(id)).process();
    }

    /** Lets a server's replicas hear their leaders, but get no large entry. Returns what mends it. */
    Runnable loseLargeRaftMessagesTo(int id) {
        starved.put(id, 128);
        return () -> starved.remove(id);
    }

    /** Keeps a server's replicas from hearing the others at all. Returns what mends it. */
    Runnable loseRaftMessagesTo(int id) {
        starved.put(id, 0);
        return () -> starved.remove(id);
    }

    /** Has all meshes report the paths to and from these servers as bad. Returns what mends them. */
    Runnable reportBadLinksOf(Integer... ids) {
        badlyLinked.addAll(List.of(ids));
        return badlyLinked::clear;
    }

    void makeLate(int id, long micros) {
        meshes.makeLate(id, micros);
    }

    Runnable isolate(int id) {
        return network.partition(host(id)::equals, host -> !host.equals(host(id)));
    }

    void runFor(int seconds) {
        timeline.runFor(Micros.ofSeconds(seconds));
    }

    List<ShareEntry> create(int via, String... names) {
        return ask(answer -> server(via).catalog().find(List.of(names), true, operator, answer));
    }

    List<ShareEntry> find(int via, String... names) {
        return ask(answer -> server(via).catalog().find(List.of(names), false, operator, answer));
    }

    List<String> list(int via) {
        return this.<List<ShareEntry>>ask(answer -> server(via).catalog().list("", operator, answer)).stream()
                .filter(share -> !share.deleting())
                .map(ShareEntry::name)
                .toList();
    }

    int fence(int via, long birth) {
        return this.<Integer>ask(answer -> server(via).catalog().fence(new TxId(0, 1, birth), operator, answer));
    }

    /** Gives a command to the first server that is ready, or else to the first that runs. */
    String admin(String command, Record order) {
        Server server = running.values().stream()
                .map(Running::server)
                .max(Comparator.comparing(Server::isReady))
                .orElseThrow();
        return ask(answer -> server.catalog().admin(command, Json.write(order), operator, answer));
    }

    ClusterStatus status() {
        return Json.read(admin("status", Order.forServer(0)), ClusterStatus.class);
    }

    /** Waits until every replica and leader is in its place, and has stayed there. */
    ClusterStatus settle() {
        awaitStatus(ClusterStatus::settled);
        runFor(7);
        return awaitStatus(ClusterStatus::settled);
    }

    ClusterStatus awaitStatus(Predicate<ClusterStatus> condition) {
        long deadlineMicros = timeline.nowMicros() + PATIENCE_MICROS;
        while (true) {
            timeline.runFor(Micros.ofMillis(250));
            ClusterStatus status = status();
            if (condition.test(status)) {
                return status;
            }
            assertThat(timeline.nowMicros()).as("waiting at %s", status).isLessThan(deadlineMicros);
        }
    }

    /** Returns the groups of which the server runs a replica. */
    List<Integer> groupsOn(int id) {
        return await(server(id).report()).replicas().stream()
                .map(ReplicaReport::group)
                .toList();
    }

    Map<Integer, Integer> termsOfGroupsLedBy(int id) {
        return await(server(id).report()).replicas().stream()
                .filter(replica -> replica.status().leader() == id)
                .collect(Collectors.toMap(
                        ReplicaReport::group, replica -> replica.status().term()));
    }

    long groupsLedBy(int id) {
        return await(server(id).report()).replicas().stream()
                .filter(replica -> replica.status().role() == ReplicaStatus.Role.LEADER)
                .count();
    }

    private void install(int id, String zone) {
        members.put(id, new Member(id, host(id) + ":7400", true, false, zone));
        wipe(id);
    }

    SimulatedDisk disk(int id) {
        return Objects.requireNonNull(disks.get(id));
    }

    private <T> T ask(Consumer<Answer<T>> request) {
        var result = new CompletableFuture<T>();
        request.accept(Answer.of(
                result::complete,
                problem -> result.completeExceptionally(new IllegalStateException(problem.toString()))));
        return await(result);
    }

    private <T> T await(CompletableFuture<T> result) {
        assertThat(timeline.runUntil(result::isDone, PATIENCE_MICROS))
                .as("an answer comes")
                .isTrue();
        return result.join();
    }

    private SimulatedProcess newProcess(String host) {
        return new SimulatedProcess(timeline, dice.fork(), host, 1);
    }

    private static String host(int id) {
        return "server-" + id;
    }
}
