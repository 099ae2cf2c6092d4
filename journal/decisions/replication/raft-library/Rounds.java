package dev.hawser.server.host;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.net.NettyLoop;
import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.Replication;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.world.FileDisk;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.port.Lanes;
import dev.hawser.server.host.port.Port;
import dev.hawser.server.meters.Meters;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Measures one group of three over the real mesh and log, with whichever engine is on the class path. Start it on three
 * machines as {@code Rounds ID FOLDER ADDRESS,ADDRESS,ADDRESS}. The leader times rounds, and exits with 7. The others time
 * the failover. Started again with an empty folder and a fourth argument, it times its rebuilding from 128 MB of state.
 */
public final class Rounds implements StateMachine {
    private static final int STATE_MEGABYTES = 128;
    private static final byte BACKGROUND = 0, TIMED = 1, FILLER = 2, END = 3;
    private static final long PHASE_MICROS = 1_000_000 * Long.getLong("phase.seconds", 6);

    private final Loop loop;
    private final ArrayDeque<Long> proposedAt = new ArrayDeque<>();
    private final List<Long> samples = new ArrayList<>();
    private Replica replica;
    private boolean busy;
    private long endedAt;
    private int fillers;
    private boolean ended;

    private Rounds(Loop loop) {
        this.loop = loop;
    }

    public static void main(String[] arguments) throws Exception {
        Logging.configure("warn");
        String[] addresses = arguments[2].split(",");
        String own = addresses[Integer.parseInt(arguments[0]) - 1];
        Map<String, String> settings = new TreeMap<>(Map.of(
                "id", arguments[0], "data", arguments[1], "advertise", own,
                "listen", "0.0.0.0" + own.substring(own.indexOf(':')), "security.allow-unsecured-network", "true"));
        var config = ServerConfig.load(null, settings);
        var world = new RealWorld(config, FileDisk.lock(config.data()), Meters.NONE, null, Throwable::printStackTrace);
        Loop loop = world.loop("store");
        var host = Replication.open(world.disk(), world.mesh(), world.loop("disk-log"), world.loop("disk-checkpoints"),
                ReplicationSettings.defaults(), Throwable::printStackTrace);
        world.joinCluster(1);
        for (int i = 0; i < addresses.length; i++) {
            if (!addresses[i].equals(own)) {
                world.locate(i + 1, addresses[i]);
            }
        }
        var services = new Port.Services(world.mesh(), new Lanes(List.<NettyLoop>of(), null), null, false, Port.PATIENCE);
        new Port(config, world.networkLoop(), services);
        var rounds = new Rounds(loop);
        long start = loop.nowMicros();
        loop.execute(() -> rounds.replica = host.start(1, List.of(1, 2, 3), arguments.length == 3, loop, rounds));
        if (arguments.length > 3) {
            loop.execute(() -> loop.every(5_000, () -> {
                if (rounds.ended && rounds.replica.status().role() == ReplicaStatus.Role.FOLLOWER) {
                    System.out.printf("rebuilt in %d ms%n", (loop.nowMicros() - start) / 1000);
                    Runtime.getRuntime().halt(0);
                }
            }));
        }
        Thread.currentThread().join();
    }

    @Override
    public void onLead(int term) {
        if (ended) {
            System.out.printf("failover in %d ms%n", (loop.nowMicros() - endedAt) / 1000);
            return;
        }
        setBusy(true);
        time();
        loop.schedule(2 * PHASE_MICROS, () -> next(null, false));
        loop.schedule(3 * PHASE_MICROS, () -> next("alone", true));
        loop.schedule(4 * PHASE_MICROS, () -> {
            next("beside another", false);
            ended = true;
            propose(FILLER, 1 << 20);
        });
    }

    private void next(String finished, boolean nextIsBusy) {
        Collections.sort(samples);
        if (finished != null) {
            System.out.printf("%s: mean %.0f p50 %d p99 %d us, %d rounds%n", finished,
                    samples.stream().mapToLong(Long::longValue).average().orElse(0),
                    samples.get(samples.size() / 2), samples.get(samples.size() * 99 / 100), samples.size());
        }
        samples.clear();
        setBusy(nextIsBusy);
    }

    private void setBusy(boolean now) {
        if (now && !busy) {
            propose(BACKGROUND, 2_000);
        }
        busy = now;
    }

    /** Proposes at a random moment, so that it meets the other batch at any point of its round. */
    private void time() {
        loop.schedule(loop.random().nextLong(500, 3_000), () -> {
            if (!ended) {
                proposedAt.add(loop.nowMicros());
                propose(TIMED, 1_200);
            }
        });
    }

    private void propose(byte kind, int size) {
        byte[] command = new byte[size];
        command[0] = kind;
        replica.propose(command);
    }

    @Override
    public void apply(long index, byte[] command) {
        long appliedAt = loop.nowMicros();
        boolean leads = fillers > 0 || !proposedAt.isEmpty() || busy || replica.status().role() == ReplicaStatus.Role.LEADER;
        if (command[0] == TIMED && !proposedAt.isEmpty()) {
            samples.add(appliedAt - proposedAt.remove());
            time();
        } else if (command[0] == BACKGROUND && busy) {
            propose(BACKGROUND, 2_000);
        } else if (command[0] == FILLER && leads && ended) {
            // Enough log for two checkpoints, and time to write them, so that a newcomer gets a checkpoint.
            fillers++;
            loop.schedule(fillers < 200 ? 20_000 : 3_000_000, () -> propose(fillers < 200 ? FILLER : END, 1 << 20));
        } else if (command[0] == END) {
            ended = true;
            endedAt = appliedAt;
            if (fillers > 0) {
                // The followers time the failover from this entry, so they must learn of its commit first.
                propose(BACKGROUND, 10);
                loop.schedule(10_000, () -> Runtime.getRuntime().halt(7));
            }
        }
        if (command[0] == FILLER) {
            hasState = true;
        }
    }

    private boolean hasState;

    @Override
    public Checkpoint checkpoint() {
        int[] left = {hasState ? STATE_MEGABYTES : 0};
        byte flag = (byte) (ended && fillers == 0 ? 1 : 0);
        return () -> {
            if (left[0]-- <= 0) {
                return null;
            }
            byte[] chunk = new byte[1 << 20];
            chunk[0] = flag;
            return chunk;
        };
    }

    @Override
    public Restore restore() {
        return new Restore() {
            private volatile boolean hadEnded;

            @Override
            public void accept(byte[] chunk) {
                hadEnded = chunk[0] == 1;
            }

            @Override
            public void install(long index) {
                ended = hadEnded;
                hasState = true;
            }
        };
    }

    @Override
    public void onFollow() {
        System.out.println("lost the lead");
    }
}
