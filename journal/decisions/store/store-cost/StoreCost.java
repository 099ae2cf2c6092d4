import dev.hawser.kernel.bytes.*;
import dev.hawser.kernel.commit.*;
import dev.hawser.kernel.keys.*;
import dev.hawser.kernel.objects.*;
import dev.hawser.kernel.runtime.*;
import dev.hawser.replication.*;
import dev.hawser.replication.world.*;
import dev.hawser.server.memory.*;
import dev.hawser.server.meters.*;
import dev.hawser.server.peers.*;
import dev.hawser.server.store.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/**
 * What a commit costs a store, without sockets, Raft or disks. One thread runs the leader and two followers of a group with a sixth
 * of the data of peak, and gives it that workload's ordinary transactions, 10,000 to each second of a clock that it moves by hand.
 *
 * <p>Run: java -cp 'LIB/*' StoreCost.java [ROUNDS]
 */
public class StoreCost {
    static final int SHARES = 60, SLOTS = 7000, CONTAINERS = 5500, GATEWAYS = 20, COMMITS = 100_000;
    static final com.sun.management.ThreadMXBean THREAD =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final SplittableRandom RANDOM = new SplittableRandom(1);
    static final int[][] CONTAINER_IN = new int[SHARES + 1][SLOTS];
    static final int[][] USED_AT_MILLIS = new int[SHARES + 1][SLOTS];
    static final Deque<byte[]> PROPOSED = new ArrayDeque<>();
    static final int[] HELD = new int[SHARES + 1];
    static final long[] INDEXES = new long[2];
    static Node leader, follower, other;
    static int millis = 1000;
    static long ids, fedBytes;

    static class Meter {
        long nanos, bytes;

        void run(Runnable work) {
            long n = THREAD.getCurrentThreadCpuTime(), b = THREAD.getCurrentThreadAllocatedBytes();
            work.run();
            nanos += THREAD.getCurrentThreadCpuTime() - n;
            bytes += THREAD.getCurrentThreadAllocatedBytes() - b;
        }

        String take() {
            String text = "%5.2f us %5d B".formatted(nanos / 1e3 / COMMITS, bytes / COMMITS);
            nanos = bytes = 0;
            return text;
        }
    }

    static class Node implements Mesh, Roster, Replica {
        final ManualLoop loop = new ManualLoop();
        final Meter meter = new Meter();
        final StoreGroup group;
        final StateMachine machine;
        Receiver receiver;

        Node() {
            group = new StoreGroup(1, 0, loop, new ClusterClock(loop::nowMicros), new Paths(this, loop::nowMicros, Silence.SHIPPED), this,
                    StoreSettings.DEFAULT, new MemoryBudget(1L << 40), new Heap(Long.MAX_VALUE, false), Meters.NONE);
            machine = group.machine();
            group.start(this);
        }

        public int self() { return 99; }
        public void send(Mailbox to, byte[] message) { fedBytes += message.length; }
        public void open(Mailbox.Kind kind, int number, Loop on, Receiver opened) { receiver = opened; }
        public void close(Mailbox.Kind kind, int number) {}
        public List<Integer> servers() { return List.of(99); }
        public int groupCount() { return 6; }
        public void propose(byte[] command) { PROPOSED.add(command); }
        public void handOver(int server) {}
        public void moveTowards(List<Integer> voters) {}
        public void forceRejoin() {}
        public ReplicaStatus status() { return new ReplicaStatus(ReplicaStatus.Role.LEADER, 1, 99, 0, 0, List.of(99), List.of(), List.of(), false); }
        public void discard() {}
    }

    public static void main(String[] arguments) {
        leader = new Node();
        follower = new Node();
        other = new Node();
        leader.machine.onLead(1);
        load();
        var checkpoints = new Meter();
        for (int round = 0; round < (arguments.length > 0 ? Integer.parseInt(arguments[0]) : 10); round++) {
            fedBytes = 0;
            for (int done = 0; done < COMMITS; done += 10) {
                List<byte[]> parcels = new ArrayList<>();
                for (int i = 0; i < 10; i++) {
                    parcels.add(parcel(transaction()));
                }
                passMillisecond(parcels);
            }
            long[] size = {0};
            for (Node node : List.of(leader, follower, other)) {
                StateMachine.Checkpoint checkpoint = node.machine.checkpoint();
                if (node == follower && round % 2 == 1) {
                    checkpoints.run(() -> {
                        for (byte[] chunk; (chunk = checkpoint.nextChunk()) != null; ) {
                            size[0] += chunk.length;
                        }
                    });
                }
            }
            System.out.printf("leader %s  follower %s  checkpoint of %d MB %s  sent %d B  commits %d denials %d%n",
                    leader.meter.take(), follower.meter.take(), size[0] >> 20, checkpoints.take(), fedBytes / COMMITS,
                    leader.group.report().commits(), leader.group.report().denials());
        }
        System.gc();
        System.out.println("live MiB a replica " + (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory() >> 20) / 3);
    }

    /** A round of replication takes 3 ms. */
    static void passMillisecond(List<byte[]> parcels) {
        millis++;
        List<byte[]> follows = new ArrayList<>();
        for (int gateway = 1; millis % 100 == 0 && gateway <= GATEWAYS; gateway++) {
            List<Integer> shares = new ArrayList<>();
            for (int share = 1; share <= SHARES; share++) {
                if ((share + 3 * gateway) % SHARES < SHARES / 4) {
                    shares.add(share);
                }
            }
            follows.add(parcel(new ToGroup.Follow(INDEXES[0], false, new FeedFilter(1, shares))));
        }
        byte[] batch = millis % 3 == 0 ? PROPOSED.poll() : null;
        leader.meter.run(() -> lead(parcels, follows, batch));
        if (batch != null) {
            follower.meter.run(() -> follow(batch));
            other.machine.apply(INDEXES[0], batch);
        }
    }

    static void lead(List<byte[]> parcels, List<byte[]> follows, byte[] batch) {
        for (int i = 0; i < follows.size(); i++) {
            leader.receiver.receive(i + 1, follows.get(i));
        }
        for (int i = 0; i < parcels.size(); i++) {
            leader.receiver.receive(1 + (millis * 7 + i) % GATEWAYS, parcels.get(i));
        }
        if (batch != null) {
            leader.machine.apply(++INDEXES[0], batch);
        }
        leader.loop.passMillis(1);
    }

    static void follow(byte[] batch) {
        follower.machine.apply(INDEXES[0], batch);
    }

    static void load() {
        for (int i = 0; i < 100; i++) {
            passMillisecond(List.of());
        }
        for (int share = 1; share <= SHARES; share++) {
            List<Write> writes = new ArrayList<>();
            for (int slot = 0; slot < SLOTS; slot++) {
                int container = slot * 11 % 14 < 11 ? share * SLOTS + slot : 0;
                CONTAINER_IN[share][slot] = container;
                writes.add(new Change.Put(key("slots", slot), fields("container", 4, "payload", 30)));
                if (container != 0) {
                    writes.add(new Change.Put(key("containers", container), container()));
                }
            }
            passMillisecond(List.of(parcel(validate(List.of(new Part(share, List.of(), List.of(), writes))))));
            for (int i = 0; i < 60; i++) {
                passMillisecond(List.of());
            }
        }
    }

    static ToGroup transaction() {
        int kind = RANDOM.nextInt(57);
        int share = RANDOM.nextInt(8) < 3 ? 5 * RANDOM.nextInt(SHARES / 5) + 1 : 1 + RANDOM.nextInt(SHARES);
        int from = pick(share, true);
        int number = CONTAINER_IN[share][from];
        Key container = key("containers", number);
        if (kind < 30) {
            Write status = new Change.Patch(container, fields("status", 26, "tally", 6));
            return validate(List.of(new Part(share, List.of(container), List.of(), List.of(status))));
        }
        int target = kind < 45 ? share : (share + (RANDOM.nextBoolean() ? 0 : SHARES - 2)) % SHARES + 1;
        if (HELD[target] > HELD[share] + 100) {
            target = share;
        }
        HELD[share]--;
        HELD[target]++;
        int to = pick(target, false);
        CONTAINER_IN[share][from] = 0;
        CONTAINER_IN[target][to] = number;
        Key source = key("slots", from), sink = key("slots", to);
        Write leave = new Change.Patch(source, fields("container", 4)), enter = new Change.Patch(sink, fields("container", 4));
        if (target == share) {
            Write moved = new Change.Patch(container, fields("place", 4, "tally", 6));
            return validate(List.of(new Part(share, List.of(container, source, sink), List.of(), List.of(moved, leave, enter))));
        }
        var one = new Part(share, List.of(container, source), List.of(), List.of(new Change.Delete(container), leave));
        var two = new Part(target, List.of(sink), List.of(), List.of(new Change.Put(container, container()), enter));
        return validate(share < target ? List.of(one, two) : List.of(two, one));
    }

    static int pick(int share, boolean full) {
        while (true) {
            int slot = RANDOM.nextBoolean() ? 10 * RANDOM.nextInt(SLOTS / 10) : RANDOM.nextInt(SLOTS);
            if ((CONTAINER_IN[share][slot] != 0) == full && millis - USED_AT_MILLIS[share][slot] > 60) {
                USED_AT_MILLIS[share][slot] = millis;
                return slot;
            }
        }
    }

    static ToGroup validate(List<Part> parts) {
        long now = leader.loop.nowMicros();
        var id = new TxId(1, RANDOM.nextInt(600) * 0x9E3779B97F4A7C15L, now - 30_000 + ids++ % 1000);
        return new ToGroup.Validate(0, List.of(1), new Attempt(id, 1, 0, now - 30_000, 0, parts), false);
    }

    static byte[] parcel(ToGroup message) {
        var out = new ByteWriter().writeLong(1);
        message.write(out);
        return out.toArray();
    }

    static Key key(String map, int number) {
        return Key.of(map + "\0").plus(java.nio.ByteBuffer.allocate(4).putInt(number).array());
    }

    static byte[] container() {
        return fields("payload", 223, "place", 4, "status", 26, "tally", 6);
    }

    static byte[] fields(Object... namesAndSizes) {
        var out = new ByteWriter();
        for (int i = 0; i < namesAndSizes.length; i += 2) {
            out.writeString((String) namesAndSizes[i]).writeBytes(new byte[(int) namesAndSizes[i + 1]]);
        }
        return out.toArray();
    }
}
