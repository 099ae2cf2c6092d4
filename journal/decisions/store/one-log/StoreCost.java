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
 * What a commit costs a store, without sockets, Raft, disks or history. One thread runs the leader and a follower of a group with a sixth
 * of the data of peak, and gives it that workload's ordinary transactions, 10,000 to each second of a clock that it moves by hand.
 *
 * <p>Run: java -cp 'LIB/*' StoreCost.java [ROUNDS]. With -DperMilli=60 -Dhubs=0 it is a leader of the whole port that feeds nobody.
 * With -Dmoves=true -DperMilli=250 -Dshares=400 -Dslots=750 four processes make the moves of that workload, whose containers stay in their shares.
 */
public class StoreCost {
    static final boolean MOVES = Boolean.getBoolean("moves");
    static final int SHARES = Integer.getInteger("shares", 60), SLOTS = Integer.getInteger("slots", 7000), COMMITS = 300_000;
    static final int GATEWAYS = 20, HUBS = Integer.getInteger("hubs", 20), PER_MILLI = Integer.getInteger("perMilli", 10);
    static final com.sun.management.ThreadMXBean THREAD =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final SplittableRandom RANDOM = new SplittableRandom(1);
    static final int[][] CONTAINER_IN = new int[SHARES + 1][SLOTS];
    static final int[][] USED_AT_MILLIS = new int[SHARES + 1][SLOTS];
    static final Deque<byte[]> PROPOSED = new ArrayDeque<>(), COMMITTED = new ArrayDeque<>();
    static final int[] HELD = new int[SHARES + 1];
    static final long[] INDEXES = new long[2];
    static Node leader, follower;
    static int millis = 1000, aheadMillis;
    static final long[] BIRTHS = new long[MOVES ? 4 : 600];
    static long fedBytes;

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

    static class Node implements Mesh {
        final ManualLoop loop = new ManualLoop();
        final Meter meter = new Meter();
        final StoreGroup group;
        final StateMachine machine;
        Receiver receiver;

        Node() {
            group = new StoreGroup(1, 0, loop, new ClusterClock(loop::nowMicros), new Paths(this, loop::nowMicros, Silence.SHIPPED), stub(Roster.class),
                    StoreSettings.DEFAULT, new MemoryBudget(1L << 40), Heap.boundless(), Meters.NONE, stub(dev.hawser.server.store.history.ReplicaHistory.class));
            machine = group.machine();
            group.start(stub(Replica.class));
        }

        public int self() { return 99; }
        public void send(Mailbox to, byte[] message) { fedBytes += message.length; }
        public void open(Mailbox.Kind kind, int number, Loop on, Receiver opened) { receiver = opened; }
        public void close(Mailbox.Kind kind, int number) {}

        static <T> T stub(Class<T> type) {
            return type.cast(java.lang.reflect.Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (self, method, given) -> switch (method.getName()) {
                case "propose" -> PROPOSED.add((byte[]) given[0]);
                case "servers" -> List.of(99);
                case "groupCount", "highestGroup" -> 1;
                case "dataGroups" -> List.of(1);
                case "hasSoleDataGroup" -> true;
                case "attach" -> new dev.hawser.server.store.history.Recorder();
                case "guard" -> given[0];
                case "announceCommits" -> null;
                case "risingVersion" -> 0L;
                case "storeSet" -> dev.hawser.server.directory.StoreSet.UNNAMED;
                case "readOnly" -> dev.hawser.server.directory.ReadOnly.NEVER;
                case "status" -> new ReplicaStatus(ReplicaStatus.Role.LEADER, 1, 99, 0, 0, List.of(99), List.of(), List.of(), List.of(), null, false);
                default -> throw new UnsupportedOperationException(method.getName());
            }));
        }
    }

    public static void main(String[] arguments) throws Exception {
        leader = new Node();
        follower = new Node();
        leader.machine.onLead(1);
        load();
        System.out.printf("loaded in %d ms%n", follower.meter.nanos / 1_000_000);
        leader.meter.take();
        follower.meter.take();
        var checkpoints = new Meter();
        for (int round = 0; round < (arguments.length > 0 ? Integer.parseInt(arguments[0]) : 10); round++) {
            fedBytes = 0;
            // The work of each is done in one go, so that they do not share the processor's cache more than real servers do.
            List<List<byte[]>> byMilli = new ArrayList<>();
            for (int done = 0; done < COMMITS; done += PER_MILLI, aheadMillis++) {
                List<byte[]> parcels = new ArrayList<>();
                for (int i = 0; i < PER_MILLI; i += 10) {
                    var parcel = new ByteWriter().writeLong(1);
                    for (int each = 0; each < 10; each++) {
                        transaction().write(parcel);
                    }
                    parcels.add(parcel.toArray());
                }
                byMilli.add(parcels);
            }
            aheadMillis = 0;
            byMilli.forEach(parcels -> passMillisecond(parcels.stream().map(byte[]::clone).toList()));
            catchUp();
            long[] size = {0};
            for (Node node : round % 4 == 1 ? List.of(leader, follower) : List.<Node>of()) {
                StateMachine.Checkpoint checkpoint = node.machine.checkpoint();
                if (node == follower) {
                    StateMachine.Restore restore = round == 1 ? node.machine.restore() : null;
                    var restoring = new Meter();
                    for (byte[][] chunk = {{}}; chunk[0] != null; ) {
                        size[0] += chunk[0].length;
                        checkpoints.run(() -> chunk[0] = checkpoint.nextChunk());
                        if (restore != null && chunk[0] != null) {
                            restoring.run(() -> restore.accept(chunk[0]));
                        }
                    }
                    if (restore != null) {
                        System.out.printf("restored in %d ms%n", restoring.nanos / 1_000_000);
                    }
                }
            }
            System.out.printf("leader %s  follower %s  checkpoint of %d MB %s  sent %d B  commits %d denials %d%n",
                    leader.meter.take(), follower.meter.take(), size[0] >> 20, checkpoints.take(), fedBytes / COMMITS,
                    leader.group.report().commits(), leader.group.report().denials());
        }
        String histogram = (String) ManagementFactory.getPlatformMBeanServer().invoke(new javax.management.ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram", new Object[] {null}, new String[] {String[].class.getName()});
        System.out.println("live MiB a replica " + (Long.parseLong(histogram.strip().replaceAll("(?s).* ", "")) >> 20) / 2);
    }

    /** A round of replication takes 3 ms. */
    static void passMillisecond(List<byte[]> parcels) {
        millis++;
        List<byte[]> follows = new ArrayList<>();
        for (int gateway = 1; millis % 100 == 0 && gateway <= HUBS; gateway++) {
            List<Integer> shares = new ArrayList<>();
            for (int share = 1; share <= SHARES; share++) {
                if ((share + 3 * gateway) % SHARES < SHARES / 4) {
                    shares.add(share);
                }
            }
            follows.add(parcel(new ToGroup.Follow(INDEXES[0], false, new FeedFilter(1, shares))));
        }
        byte[] batch = millis % 3 == 0 || PROPOSED.size() > 1 ? PROPOSED.poll() : null;
        leader.meter.run(() -> lead(parcels, follows, batch));
        if (batch != null) {
            COMMITTED.add(batch);
        }
    }

    static void catchUp() {
        while (!COMMITTED.isEmpty()) {
            follower.meter.run(() -> follow(COMMITTED.remove()));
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
        follower.machine.apply(++INDEXES[1], batch);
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
                writes.add(new Change.Put(key("slots", slot), fields("container", container == 0 ? 2 : 4, "payload", 30)));
                if (container != 0) {
                    writes.add(new Change.Put(key("containers", container), container()));
                }
            }
            passMillisecond(List.of(parcel(validate(List.of(new Part(share, List.of(), List.of(), writes))))));
            for (int i = 0; i < 60; i++) {
                passMillisecond(List.of());
            }
            catchUp();
        }
    }

    static ToGroup transaction() {
        int kind = MOVES ? 30 + RANDOM.nextInt(21) : RANDOM.nextInt(57);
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
        Write leave = new Change.Patch(source, fields("container", 2)), enter = new Change.Patch(sink, fields("container", 4));
        if (MOVES) {
            var reads = new TreeMap<Integer, List<Span>>();
            var writes = new TreeMap<Integer, List<Write>>();
            int[] shares = {number / SLOTS, share, target};
            Write[] each = {new Change.Patch(container, fields("payload", 130, "place", 4, "tally", 6)), leave, enter};
            for (int i = 0; i < 3; i++) {
                reads.computeIfAbsent(shares[i], id -> new ArrayList<>()).add(each[i].key());
                writes.computeIfAbsent(shares[i], id -> new ArrayList<>()).add(each[i]);
            }
            return validate(reads.keySet().stream().map(id -> new Part(id, reads.get(id), List.of(), writes.get(id))).toList());
        }
        if (target == share) {
            Write moved = new Change.Patch(container, fields("place", 4, "tally", 6));
            return validate(List.of(new Part(share, List.of(container, source, sink), List.of(), List.of(moved, leave, enter))));
        }
        var one = new Part(share, List.of(container, source), List.of(), List.of(new Change.Delete(container), leave));
        var two = new Part(target, List.of(sink), List.of(), List.of(new Write.Replace(container, container()), enter));
        return validate(share < target ? List.of(one, two) : List.of(two, one));
    }

    static int pick(int share, boolean full) {
        while (true) {
            int slot = RANDOM.nextBoolean() ? 10 * RANDOM.nextInt(SLOTS / 10) : RANDOM.nextInt(SLOTS);
            if ((CONTAINER_IN[share][slot] != 0) == full && millis + aheadMillis - USED_AT_MILLIS[share][slot] > (MOVES ? 20 : 60)) {
                USED_AT_MILLIS[share][slot] = millis + aheadMillis;
                return slot;
            }
        }
    }

    static ToGroup validate(List<Part> parts) {
        long now = leader.loop.nowMicros() + 1000L * aheadMillis;
        int origin = RANDOM.nextInt(BIRTHS.length);
        long birth = ++BIRTHS[origin] + 10_000;
        var id = new TxId(1, origin * 2 * 0x9E3779B97F4A7C15L, birth);
        var delivered = new Acknowledgement.Delivered(List.of(new Acknowledgement.Births(0, birth - (MOVES ? 1024 : 10))));
        return new ToGroup.Validate(0, List.of(1), new Attempt(id, 1, 0, now - (MOVES ? 10_000 : 30_000), delivered, parts, 0), false);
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
        return fields("payload", MOVES ? 130 : 223, "place", 4, "status", 26, "tally", 6);
    }

    static byte[] fields(Object... namesAndSizes) {
        var out = new ByteWriter();
        for (int i = 0; i < namesAndSizes.length; i += 2) {
            out.writeString((String) namesAndSizes[i]).writeBytes(new byte[(int) namesAndSizes[i + 1]]);
        }
        return out.toArray();
    }
}
