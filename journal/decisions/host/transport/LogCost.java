import dev.hawser.launch.Folders;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.net.NettyLoop;
import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaHost;
import dev.hawser.replication.Replication;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.world.FileDisk;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.mesh.NettyMesh;
import dev.hawser.server.host.port.Lanes;
import dev.hawser.server.host.port.Port;
import dev.hawser.server.host.security.ServerTls;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Recorder;

/**
 * Replication alone: three replicas with real sockets and files, and a state machine that does nothing.
 * java -cp 'lib/*' LogCost.java BATCH_BYTES IN_FLIGHT PACE_MICROS plain|tls FIRST_PORT
 */
public class LogCost implements StateMachine {
    static final Recorder TIMES = new Recorder(2);
    static final ArrayDeque<ReplicaHost> HOSTS = new ArrayDeque<>();
    static int batchBytes, inFlight, paceMicros;
    static volatile int leader;
    final ArrayDeque<Long> proposed = new ArrayDeque<>();
    int id;
    NettyLoop loop;
    Replica replica;
    long dueMicros;

    public static void main(String[] arguments) throws Exception {
        batchBytes = Integer.parseInt(arguments[0]);
        inFlight = Integer.parseInt(arguments[1]);
        paceMicros = Integer.parseInt(arguments[2]);
        int port = Integer.parseInt(arguments[4]);
        Path folder = Folders.createTemporary();
        Map<String, String> shared = new HashMap<>();
        if (arguments[3].equals("tls")) shared.putAll(TrialSecurity.create(folder, List.of()).serverSettings());
        for (int id = 1; id <= 3; id++) shared.put("seeds." + id, "127.0.0.1:" + (port + id));
        for (int id = 1; id <= 3; id++) new LogCost().start(id, folder.resolve("s" + id), shared);
        Thread.sleep(7_000);
        TIMES.reset();
        Map<String, long[]> before = usage();
        Thread.sleep(3_000);
        var times = TIMES.getIntervalHistogram();
        long batches = times.getTotalCount();
        System.out.printf("%d batches/s, %d MB/s, p50 %d us, p99 %d us; a batch, leader %d:", batches / 3,
                batches * batchBytes / 3_000_000, times.getValueAtPercentile(50), times.getValueAtPercentile(99), leader);
        usage().forEach((name, now) -> System.out.printf(" %s %d us %d KB;", name,
                (now[0] - before.get(name)[0]) / 1000 / batches, (now[1] - before.get(name)[1]) / 1000 / batches));
        System.out.println();
        HOSTS.forEach(host -> host.close().join());
        Folders.delete(folder);
        Runtime.getRuntime().halt(0);
    }

    static Map<String, long[]> usage() {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        Map<String, long[]> usage = new TreeMap<>();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            long id = thread.getId();
            if (thread.getName().matches("(store|log)\\d")) {
                usage.put(thread.getName(), new long[] {threads.getThreadCpuTime(id), threads.getThreadAllocatedBytes(id)});
            }
        }
        return usage;
    }

    NettyLoop loop(String name) {
        return new NettyLoop(name + id, Throwable::printStackTrace);
    }

    void start(int id, Path data, Map<String, String> shared) throws Exception {
        this.id = id;
        var settings = new HashMap<>(shared);
        settings.putAll(Map.of("id", "" + id, "data", data.toString(), "listen", shared.get("seeds." + id)));
        var config = ServerConfig.load(null, settings);
        ServerTls tls = config.security() == null ? null : new ServerTls(config.security());
        NettyLoop network = loop("network"), log = loop("log");
        var mesh = new NettyMesh(config, network, tls);
        mesh.addLoop(loop = loop("store"));
        mesh.addLogLoop(log);
        var lanes = new Lanes(List.of(), (lane, link) -> null);
        new Port(config, network, new Port.Services(mesh, lanes, tls, false, Duration.ofSeconds(9), () -> Long.MAX_VALUE));
        ReplicaHost host = Replication.open(FileDisk.lock(data), mesh, log, loop("background"), network,
                ReplicationSettings.defaults(), failure -> {});
        HOSTS.add(host);
        loop.execute(() -> {
            replica = host.start(1, List.of(1, 2, 3), Position.START, loop, this);
            replica.learn(Position.START);
        });
    }

    void proposeWhenDue() {
        dueMicros = Math.max(dueMicros + paceMicros, loop.nowMicros());
        Runnable propose = () -> {
            proposed.add(loop.nowMicros());
            replica.propose(new byte[batchBytes]);
        };
        if (paceMicros == 0) loop.execute(propose);
        else loop.schedule(dueMicros - loop.nowMicros(), propose);
    }

    public void onLead(int term) {
        leader = id;
        for (int i = 0; i < inFlight; i++) proposeWhenDue();
    }

    public void apply(long index, byte[] command) {
        if (!proposed.isEmpty()) {
            TIMES.recordValue(loop.nowMicros() - proposed.remove());
            proposeWhenDue();
        }
    }

    public long roomForLog() {
        return 300 << 20;
    }

    public void onFollow() {
        proposed.clear();
    }

    public Checkpoint checkpoint() {
        return () -> null;
    }

    public Restore restore() {
        return new Restore() {
            public void accept(byte[] chunk) {}

            public void install(long index) {}
        };
    }
}
