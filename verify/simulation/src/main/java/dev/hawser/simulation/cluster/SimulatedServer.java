package dev.hawser.simulation.cluster;

import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.Server;
import dev.hawser.server.ServerSettings;
import dev.hawser.server.World;
import dev.hawser.server.admin.ServerReport;
import dev.hawser.server.admin.Usage;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.Releases;
import dev.hawser.server.directory.copy.DirectoryFile;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.memory.Sizes;
import dev.hawser.server.meters.Meters;
import dev.hawser.server.meters.Trace;
import dev.hawser.server.placement.HostTimes;
import dev.hawser.server.shadow.Shadow;
import dev.hawser.server.store.history.HistorySettings;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Links;
import dev.hawser.simulation.world.SimulatedDisk;
import dev.hawser.simulation.world.SimulatedProcess;
import dev.hawser.simulation.world.Violation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A host with a disk, on which one server runs, ends and runs again. */
public final class SimulatedServer {
    private static final String HOST_PREFIX = "server";
    private static final int LOOP_LAG_MICROS = 40;

    private final SimulatedCluster cluster;
    private final Member member;
    private final Dice dice;
    private SimulatedDisk disk;
    private SimulatedProcess process;
    private @Nullable SimulatedProcess askedToStop;
    private @Nullable Server running;
    private double clockRate = 1;
    private int busyPercent;
    private long busySinceMicros;
    private HostTimes earlierHostTimes = HostTimes.NONE;
    private HostTimes hostTimesPerSecond = HostTimes.NONE;
    private long hostSinceMicros;
    private long earlierThreadMicros;
    private long timeOfDayErrorMicros;
    private Versions versions = Versions.CLUSTER;
    private Authenticator authenticator = Authenticator.ALLOW_ALL;
    private long heapBytes = Long.MAX_VALUE;
    private long splitAfterMicros = Micros.ofSeconds(ServerSettings.SPLIT_AFTER_SECONDS);
    private HistorySettings history = HistorySettings.DEFAULT;

    SimulatedServer(SimulatedCluster cluster, int id, boolean store, boolean gateway, Dice dice) {
        this.cluster = cluster;
        this.member = new Member(
                id, hostOf(id) + ":7400", store, gateway, cluster.shape().zoneOf(id));
        this.dice = dice;
        this.disk = new SimulatedDisk(dice.fork());
        this.process = newProcess();
        process.kill();
    }

    /** Tells a server's host from a client's. */
    public static boolean isServer(String host) {
        return host.startsWith(HOST_PREFIX);
    }

    static String hostOf(int id) {
        return HOST_PREFIX + id;
    }

    /** Has the server check tokens from its next start on. */
    public void secure(Authenticator authenticator) {
        this.authenticator = authenticator;
    }

    public int id() {
        return member.id();
    }

    public Member member() {
        return member;
    }

    public String host() {
        return process.host();
    }

    /** Returns its latest process, which may have ended. */
    public SimulatedProcess process() {
        return process;
    }

    public SimulatedDisk disk() {
        return disk;
    }

    public boolean isUp() {
        return process.isAlive();
    }

    public long shadowCommits() {
        return isUp() && running != null ? running.shadowCommits() : 0;
    }

    public boolean isReady() {
        return isUp() && running != null && running.isReady();
    }

    public boolean hasWholePaths() {
        return running != null && running.hasWholePaths();
    }

    public boolean doesItsPart() {
        return running != null && running.doesItsPart();
    }

    public boolean isServing() {
        return isUp() && running != null && running.isServing();
    }

    public boolean isStopping() {
        return askedToStop != null && askedToStop.isAlive();
    }

    boolean hasStarted() {
        return isUp() && running != null;
    }

    /** Returns the directory as the running server sees it. */
    public Catalog catalog() {
        return Objects.requireNonNull(running).catalog();
    }

    /** Asks the running server what it is doing. */
    public CompletableFuture<ServerReport> report() {
        return Objects.requireNonNull(running).report();
    }

    /** Returns how much the running server keeps alive, at the least. A real one would die if that passed its heap. */
    public long liveBytes() {
        return LiveBytes.from(Objects.requireNonNull(running));
    }

    /** Takes effect at the next start. */
    public void setClockRate(double clockRate) {
        this.clockRate = clockRate;
    }

    /** Work is not metered in the simulation, so this says how busy the server's threads seem to be from now on. */
    public void setBusyPercent(int percent) {
        earlierThreadMicros = usedThreadMicros();
        busySinceMicros = cluster.timeline().nowMicros();
        busyPercent = percent;
    }

    /** Says how its machine seems to serve it from now on, while that uses three cores. Nothing runs any slower for it. */
    public void setHost(int withheldPercent, int applyingMillicores) {
        earlierHostTimes = usedHostTimes();
        hostSinceMicros = cluster.timeline().nowMicros();
        hostTimesPerSecond = new HostTimes(
                Micros.ofSeconds(3),
                Micros.ofSeconds(3) * withheldPercent / (100 - withheldPercent),
                Micros.ofMillis(applyingMillicores));
    }

    private HostTimes usedHostTimes() {
        double seconds = (cluster.timeline().nowMicros() - hostSinceMicros) / 1e6;
        return new HostTimes(
                earlierHostTimes.workedMicros() + (long) (seconds * hostTimesPerSecond.workedMicros()),
                earlierHostTimes.withheldMicros() + (long) (seconds * hostTimesPerSecond.withheldMicros()),
                earlierHostTimes.applyingMicros() + (long) (seconds * hostTimesPerSecond.applyingMicros()));
    }

    private long usedThreadMicros() {
        return earlierThreadMicros + (cluster.timeline().nowMicros() - busySinceMicros) * busyPercent / 100;
    }

    /** Takes effect at the next start. */
    public void setSplitAfterMicros(long splitAfterMicros) {
        this.splitAfterMicros = splitAfterMicros;
    }

    /** Sets the host's time of day forward, or back. */
    public void shiftTimeOfDay(long micros) {
        timeOfDayErrorMicros += micros;
    }

    /** Takes effect at the next start. */
    public void setHeapBytes(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    /** Takes effect at the next start. */
    public void setHistory(HistorySettings history) {
        this.history = history;
    }

    HistorySettings historySettings() {
        return history;
    }

    /** Installs a release that speaks these versions. It takes effect at the next start. */
    public void install(Versions release) {
        versions = release;
    }

    /** Starts the server, unless it is up or retired. */
    public void start() {
        if (!isUp() && cluster.servers().contains(this)) {
            note("starts");
            running = null;
            process = newProcess();
            process.setClockTick(cluster.shape().clockTickMicros());
            var world = new ServerWorld(process, cluster.meshes().join(id(), process), disk.mount(process));
            world.loop("main").execute(() -> run(world));
        }
    }

    public void kill() {
        note("is killed");
        process.kill();
    }

    public void cutPower() {
        note("loses power");
        process.vanish();
        disk.losePower();
    }

    /** Asks the server to stop, as an operator would. The process ends once it has. */
    public void stop() {
        note("is asked to stop");
        SimulatedProcess stopping = process;
        askedToStop = stopping;
        if (running == null || !isUp()) {
            stopping.kill();
        } else {
            running.stop().whenComplete((unused, failure) -> cluster.timeline().after(0, stopping::kill));
        }
    }

    /** Cuts the power, and puts in another disk. */
    public void swapDisk(SimulatedDisk other) {
        cutPower();
        disk = other;
    }

    @Override
    public String toString() {
        return host();
    }

    void found(Founding founding) {
        try {
            Server.found(disk.mount(newProcess()), founding);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Has a server that has done nothing yet begin again with an older release, and any cluster that it has founded too. */
    void startOverAt(int version, UnaryOperator<Directory> past) {
        cutPower();
        try {
            Directory founded = new DirectoryFile(disk.mount(newProcess())).load();
            swapDisk(new SimulatedDisk(new Dice(id())));
            if (founded != null) {
                new DirectoryFile(disk.mount(newProcess()))
                        .save(past.apply(founded).with(new Releases(version, List.of(), 0)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        install(new Versions(version, version));
        start();
    }

    private void run(World world) {
        Shape shape = cluster.shape();
        ServerSettings settings = cluster.tune(ServerSettings.of(member, cluster.seeds())
                .withLoops(shape.loops(), shape.loops())
                .withHistory(history)
                .withSplitAfter(splitAfterMicros)
                .withHeap(heapBytes));
        try {
            Server server = Server.start(settings, world, authenticator);
            running = server;
            if (member.gateway()) {
                cluster.links().listen(member.address(), process, new Lanes(server));
            }
        } catch (IOException e) {
            Violation.require(disk.isAiling(), () -> this + " cannot start: " + e);
            kill();
        }
    }

    private SimulatedProcess newProcess() {
        var fresh = new SimulatedProcess(cluster.timeline(), dice.fork(), hostOf(id()), clockRate);
        fresh.setTimeOfDay(() -> cluster.timeline().nowMicros() + timeOfDayErrorMicros);
        return fresh;
    }

    private void note(String what) {
        cluster.timeline().note(() -> this + " " + what);
    }

    private record Lanes(Server server) implements Links.Acceptor {
        @Override
        public List<Loop> loops() {
            return server.lanes();
        }

        @Override
        public Link.Listener accept(int lane, Link link) {
            return server.accept(lane, link);
        }
    }

    private final class ServerWorld implements World, Meters {
        private final SimulatedProcess owner;
        private final Mesh mesh;
        private final Disk mounted;
        private final Versions release = versions;
        private final long meantFor = cluster.id();
        private final boolean startedEmpty;

        ServerWorld(SimulatedProcess owner, Mesh mesh, Disk mounted) {
            this.owner = owner;
            this.mesh = mesh;
            this.mounted = mounted;
            startedEmpty = disk.bytesIn("") == 0;
        }

        @Override
        public Meters meters() {
            return this;
        }

        @Override
        public void time(Timing timing, long micros) {}

        @Override
        public void time(Trace.Stage stage, String label, long micros) {}

        @Override
        public void count(Access access) {}

        @Override
        public Loop loop(String name) {
            return owner.newLoop(name, name.startsWith("disk") ? cluster.shape().diskLagMicros() : LOOP_LAG_MICROS);
        }

        @Override
        public Shadow.Sandbox sandbox() {
            return new Shadow.Sandbox(loop("shadow"), Meters.NONE);
        }

        @Override
        public Mesh mesh() {
            return mesh;
        }

        @Override
        public Disk disk() {
            return mounted;
        }

        @Override
        public void joinCluster(long id) {
            // A server that has never had a cluster joins the one that its seeds offer, though that was recovered since
            // its start.
            boolean isNewcomer = startedEmpty && id == cluster.id();
            Violation.require(id == 0 || id == meantFor || isNewcomer, () -> host() + " joined cluster " + id);
            cluster.meshes().noteCluster(id(), id);
        }

        @Override
        public void locate(int server, String address) {
            Violation.require(
                    address.startsWith(hostOf(server) + ':'), () -> "server " + server + " is not at " + address);
        }

        @Override
        public Sizes sizes() {
            return cluster.nextSizes();
        }

        @Override
        public Versions versions() {
            return release;
        }

        @Override
        public void halt(String reason) {
            note("halts: " + reason);
            owner.kill();
        }

        @Override
        public long threadMicros() {
            return usedThreadMicros();
        }

        @Override
        public HostTimes hostTimes() {
            return usedHostTimes();
        }

        @Override
        public Usage usage() {
            return new Usage(0, 0);
        }
    }
}
